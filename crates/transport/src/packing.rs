//! When a node packs the payloads that it sends. Packing saves 31% of the wire's time, and costs the sender a copy.

use std::fs;
use std::net::{IpAddr, TcpStream};

use foldhash::HashMap;
use parking_lot::Mutex;

/// 50 Gbit/s. A faster link takes so many processors to fill that they are the limit.
const SLOW_BYTES_PER_S: u64 = 6_250_000_000;

/// When to send bf16 numbers packed. Other bytes always go as they are, and every node reads both forms.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Packing {
    /// Send them as they are.
    Never,
    /// Unless the link is known to be fast.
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
    cap_bytes_per_s: Option<u64>,
    /// What the interface with each local address reported, the first time that it was asked.
    interfaces: Mutex<HashMap<IpAddr, Option<u64>>>,
}

impl PackingRule {
    pub(crate) fn new(setting: Packing, cap_bytes_per_s: Option<u64>) -> Self {
        Self { setting, cap_bytes_per_s, interfaces: Mutex::default() }
    }

    pub(crate) fn packs_on(&self, socket: &TcpStream) -> bool {
        self.packs(|| {
            let (local, peer) = (socket.local_addr().ok()?.ip(), socket.peer_addr().ok()?.ip());
            if local == peer || peer.to_canonical().is_loopback() {
                return Some(u64::MAX);
            }
            *self.interfaces.lock().entry(local).or_insert_with(|| interface_bytes_per_s(local))
        })
    }

    /// A link of unknown rate counts as slow. Virtual interfaces report none, and most of them are.
    fn packs(&self, link_bytes_per_s: impl FnOnce() -> Option<u64>) -> bool {
        let is_slow = |rate| rate <= SLOW_BYTES_PER_S;
        match self.setting {
            Packing::Auto => {
                self.cap_bytes_per_s.is_some_and(is_slow) || link_bytes_per_s().is_none_or(is_slow)
            }
            setting => setting == Packing::Always,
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
    fn only_a_link_that_is_known_to_be_fast_goes_unpacked() {
        let (slow, fast) = (Some(3_125_000_000), Some(25_000_000_000));
        let packs = |setting, cap, link| PackingRule::new(setting, cap).packs(|| link);
        for (cap, link) in [(None, None), (None, slow), (slow, fast), (fast, slow), (fast, None)] {
            assert!(packs(Packing::Auto, cap, link) && !packs(Packing::Never, cap, link));
        }
        for cap in [None, fast] {
            assert!(!packs(Packing::Auto, cap, fast) && packs(Packing::Always, cap, fast));
        }
    }

    #[test]
    fn an_address_leads_to_its_interface() {
        for address in ["127.0.0.1", "::ffff:127.0.0.1"] {
            assert_eq!(interface_of(address.parse().unwrap()).as_deref(), Some("lo"));
        }
        assert_eq!(interface_of("203.0.113.77".parse().unwrap()), None);
    }
}
