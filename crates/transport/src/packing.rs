//! When a node packs the payloads that it sends. Packing saves 13 to 31% of the wire's time, and costs the sender a copy.

use std::cell::OnceCell;
use std::fs;
use std::net::{IpAddr, TcpStream};

use foldhash::HashMap;
use parking_lot::Mutex;

/// The raw bytes that one processor packs and sends in a second, or receives and unpacks: journal/packing-fp8.md.
/// With too few of them to match the link's rate, packing would make a transfer longer.
const PROCESSOR_BYTES_PER_S: u64 = 3_125_000_000;
/// So many are worth taking even from a busy machine.
const CHEAP_PROCESSORS: u64 = 2;

/// When to send bf16 and fp8 numbers packed. Other bytes always go as they are, and every node reads both forms.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Packing {
    /// Send them as they are.
    Never,
    /// Unless too few processors are idle to keep up with the link.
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
    /// How many transfers may keep busy.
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

    /// `link` keeps what is found out about the socket's interface.
    pub(crate) fn packs_on(&self, socket: &TcpStream, link: &OnceCell<Option<u64>>) -> bool {
        let link_bytes_per_s = || {
            let (local, peer) = (socket.local_addr().ok()?.ip(), socket.peer_addr().ok()?.ip());
            if local == peer || peer.to_canonical().is_loopback() {
                return Some(u64::MAX);
            }
            *self.interfaces.lock().entry(local).or_insert_with(|| interface_bytes_per_s(local))
        };
        self.packs(|| *link.get_or_init(link_bytes_per_s), idle_processors)
    }

    /// A link of unknown rate counts as slow. Virtual interfaces report none, and most of them are.
    fn packs(&self, link_bytes_per_s: impl FnOnce() -> Option<u64>, idle: impl FnOnce() -> u64) -> bool {
        if self.setting != Packing::Auto {
            return self.setting == Packing::Always;
        }
        let rate = self.cap_bytes_per_s.into_iter().chain(link_bytes_per_s()).min().unwrap_or(0);
        let needed = rate.saturating_mul(self.rails).div_ceil(PROCESSOR_BYTES_PER_S);
        needed <= CHEAP_PROCESSORS || needed <= self.processors && needed <= idle()
    }
}

/// Those of the whole machine, over the last minute or so.
fn idle_processors() -> u64 {
    // SAFETY: It takes no pointer.
    let online = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) };
    u64::try_from(online)
        .unwrap_or(0)
        .saturating_sub(rustix::system::sysinfo().loads[0] >> libc::SI_LOAD_SHIFT)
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
    fn a_slow_link_is_packed_for_however_busy_the_processors_are() {
        let (slow, fast) = (Some(6_250_000_000), Some(25_000_000_000));
        let packs = |setting, cap, link| PackingRule::new(setting, 1, cap, 1).packs(|| link, || 0);
        for (cap, link) in [(None, None), (None, slow), (slow, fast), (fast, slow)] {
            assert!(packs(Packing::Auto, cap, link) && !packs(Packing::Never, cap, link));
        }
        assert!(!packs(Packing::Auto, None, fast) && packs(Packing::Always, None, fast));
    }

    #[test]
    fn a_fast_link_is_packed_for_while_enough_processors_are_idle_and_may_be_used() {
        let packs = |gigabits: u64, processors, idle| {
            PackingRule::new(Packing::Auto, processors, None, 1)
                .packs(|| Some(gigabits * 125_000_000), || idle)
        };
        assert!(packs(200, 16, 8) && packs(400, 16, 100) && packs(800, 32, 100));
        assert!(!packs(200, 16, 7) && !packs(200, 4, 100) && !packs(800, 16, 100));
    }

    #[test]
    fn an_address_leads_to_its_interface() {
        for address in ["127.0.0.1", "::ffff:127.0.0.1"] {
            assert_eq!(interface_of(address.parse().unwrap()).as_deref(), Some("lo"));
        }
        assert_eq!(interface_of("203.0.113.77".parse().unwrap()), None);
    }
}
