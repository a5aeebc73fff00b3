//! When a node packs the payloads that it sends. Packing saves 13 to 31% of the wire's time, and costs the sender a copy.

use std::cell::OnceCell;
use std::fs;
use std::net::{IpAddr, TcpStream};

use foldhash::HashMap;
use parking_lot::Mutex;
use tensorkeel_packing::Codes;

/// How much of a link's rate one processor can pack bf16 for, and have time for the rest: journal/cost-of-a-byte.md.
/// At twice this, packing makes a transfer longer.
const BF16_BYTES_PER_S: u64 = 1_562_500_000;
/// Packing fp8 costs a third more, and saves under half as much.
const FP8_BYTES_PER_S: u64 = BF16_BYTES_PER_S / 2;

/// When to send bf16 and fp8 numbers packed. Other bytes always go as they are, and every node reads both forms.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Packing {
    /// Send them as they are.
    Never,
    /// If the node has processors enough for its link.
    #[default]
    Auto,
    /// On any link.
    Always,
}

impl Packing {
    /// Reads the value of the setting.
    pub fn parse(text: &str) -> Option<Self> {
        match text {
            "never" => Some(Self::Never),
            "auto" => Some(Self::Auto),
            "always" => Some(Self::Always),
            _ => None,
        }
    }
}

/// Applies the setting to connections.
pub(crate) struct PackingRule {
    setting: Packing,
    /// How many the node has for transfers.
    processors: u64,
    cap_bytes_per_s: Option<u64>,
    /// They are taken to be equally fast.
    rails: u64,
    /// What the interface with each local address reported, the first time that it was asked.
    interfaces: Mutex<HashMap<IpAddr, Option<u64>>>,
}

impl PackingRule {
    pub(crate) fn new(
        setting: Packing,
        processors: usize,
        cap_bytes_per_s: Option<u64>,
        rails: usize,
    ) -> Self {
        Self {
            setting,
            processors: processors as u64,
            cap_bytes_per_s,
            rails: rails as u64,
            interfaces: Mutex::default(),
        }
    }

    /// The codes that are worth their time, if any. `link` keeps what is found out about the socket's interface.
    pub(crate) fn codes_on(&self, socket: &TcpStream, link: &OnceCell<Option<u64>>) -> Option<Codes> {
        let link_bytes_per_s = || {
            let (local, peer) = (socket.local_addr().ok()?.ip(), socket.peer_addr().ok()?.ip());
            if local == peer || peer.to_canonical().is_loopback() {
                return Some(u64::MAX);
            }
            *self.interfaces.lock().entry(local).or_insert_with(|| interface_bytes_per_s(local))
        };
        self.codes(|| *link.get_or_init(link_bytes_per_s))
    }

    /// A link of unknown rate counts as slow. Virtual interfaces report none, and most of them are.
    fn codes(&self, link_bytes_per_s: impl FnOnce() -> Option<u64>) -> Option<Codes> {
        if self.setting != Packing::Auto {
            return (self.setting == Packing::Always).then_some(Codes::All);
        }
        let rate = self.cap_bytes_per_s.into_iter().chain(link_bytes_per_s()).min().unwrap_or(0);
        match rate.saturating_mul(self.rails) / self.processors.max(1) {
            it if it <= FP8_BYTES_PER_S => Some(Codes::All),
            it => (it <= BF16_BYTES_PER_S).then_some(Codes::Bf16),
        }
    }
}

fn interface_bytes_per_s(address: IpAddr) -> Option<u64> {
    let megabits = fs::read_to_string(format!("/sys/class/net/{}/speed", interface_of(address)?)).ok()?;
    megabits.trim().parse::<u32>().ok().map(|megabits| u64::from(megabits) * 125_000)
}

fn interface_of(address: IpAddr) -> Option<String> {
    let interfaces = if_addrs::get_if_addrs().ok()?;
    interfaces.into_iter().find(|interface| interface.ip() == address.to_canonical()).map(|it| it.name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slower_of_the_cap_and_the_card_counts_and_an_unknown_link_is_slow() {
        let (slow, fast) = (Some(625_000_000), Some(25_000_000_000));
        let codes = |setting, cap, link| PackingRule::new(setting, 1, cap, 1).codes(|| link);
        for (cap, link) in [(None, None), (None, slow), (slow, fast), (fast, slow)] {
            assert_eq!(
                [Packing::Auto, Packing::Never].map(|it| codes(it, cap, link)),
                [Some(Codes::All), None]
            );
        }
        assert_eq!(
            [Packing::Auto, Packing::Always].map(|it| codes(it, None, fast)),
            [None, Some(Codes::All)]
        );
    }

    #[test]
    fn eight_processors_pack_fp8_up_to_50_gbit_and_bf16_up_to_100() {
        let codes = |gigabits: u64, processors, rails| {
            PackingRule::new(Packing::Auto, processors, None, rails).codes(|| Some(gigabits * 125_000_000))
        };
        assert_eq!([50, 100, 200].map(|it| codes(it, 8, 1)), [Some(Codes::All), Some(Codes::Bf16), None]);
        assert_eq!([codes(200, 16, 1), codes(100, 8, 2), codes(50, 2, 1)], [Some(Codes::Bf16), None, None]);
    }

    #[test]
    fn an_address_leads_to_its_interface() {
        for address in ["127.0.0.1", "::ffff:127.0.0.1"] {
            assert_eq!(interface_of(address.parse().unwrap()).as_deref(), Some("lo"));
        }
        assert_eq!(interface_of("203.0.113.77".parse().unwrap()), None);
    }
}
