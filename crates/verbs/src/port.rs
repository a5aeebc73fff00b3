//! A device's active ports, and the addresses at which others reach them.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::{fmt, io, mem};

use if_addrs::{IfAddr, Interface};
use serde::{Deserialize, Serialize};

use crate::Device;
use crate::sys::{
    self, IBV_GID_TYPE_IB, IBV_GID_TYPE_ROCE_V2, IBV_PORT_ACTIVE, IBV_QPF_GRH_REQUIRED, ibv_gid_entry,
    ibv_port_attr,
};

const MAX_GIDS: usize = 1024;
/// The length of an InfiniBand subnet's prefix, and of a link-local one.
const DEFAULT_PREFIX_BITS: u8 = 64;

/// One address of one active port.
#[derive(Clone)]
pub struct Port {
    /// The device that it belongs to.
    pub device: Arc<Device>,
    /// What peers need to know of it.
    pub address: Address,
    pub(crate) number: u8,
    pub(crate) gid_index: u8,
}

/// Where a port is on its network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// Ports on different kinds of network cannot reach each other.
    pub network: Network,
    /// For RoCE, an IP address.
    pub gid: Ipv6Addr,
    /// How much of the GID all ports of its subnet share.
    pub prefix_bits: u8,
    /// Only InfiniBand has one.
    pub lid: u16,
    /// As `enum ibv_mtu`.
    pub mtu: u8,
    /// Its rate, in Gbit/s.
    pub gbit: u16,
    /// Its packets need a global route header: those of RoCE, and of some of InfiniBand's virtual functions.
    pub is_global: bool,
}

/// What carries a port's packets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Network {
    /// InfiniBand.
    InfiniBand,
    /// RoCE v2 over IPv4.
    Roce4,
    /// RoCE v2 over IPv6.
    Roce6,
}

impl Device {
    /// The addresses of its ports that are active now. It asks the card, which can take a millisecond.
    ///
    /// A RoCE port's link-local address is listed only if it has no other.
    pub fn ports(self: &Arc<Self>) -> io::Result<Vec<Port>> {
        let interfaces = if_addrs::get_if_addrs()?;
        let mut ports = Vec::new();
        for entries in self.gids()?.chunk_by(|a, b| a.port_num == b.port_num) {
            let number = entries[0].port_num as u8;
            // SAFETY: the structure holds only integers, and the context is open.
            let attributes = unsafe {
                let mut attributes: ibv_port_attr = mem::zeroed();
                let status = (self.verbs.ibv_query_port)(self.context.as_ptr(), number, &mut attributes);
                sys::check("query a port", status).map(|()| attributes)?
            };
            if attributes.state != IBV_PORT_ACTIVE {
                continue;
            }
            let port = |entry: &ibv_gid_entry| {
                let (address, gid_index) = (address(entry, &attributes, &interfaces)?, entry.gid_index);
                Some(Port { device: self.clone(), address, number, gid_index: gid_index.try_into().ok()? })
            };
            let (local, routable): (Vec<_>, Vec<_>) =
                entries.iter().filter_map(port).partition(|port| port.address.gid.is_unicast_link_local());
            ports.extend(if routable.is_empty() { local } else { routable });
        }
        Ok(ports)
    }

    fn gids(&self) -> io::Result<Vec<ibv_gid_entry>> {
        let (mut entries, size) = (Vec::with_capacity(MAX_GIDS), size_of::<ibv_gid_entry>());
        // SAFETY: the library fills at most `MAX_GIDS` entries, and says how many.
        unsafe {
            let query = self.verbs._ibv_query_gid_table;
            let count = query(self.context.as_ptr(), entries.as_mut_ptr(), MAX_GIDS, 0, size);
            sys::check("list GIDs", count.min(0) as i32)?;
            entries.set_len(count as usize);
        }
        Ok(entries)
    }
}

fn address(entry: &ibv_gid_entry, port: &ibv_port_attr, interfaces: &[Interface]) -> Option<Address> {
    let gid = Ipv6Addr::from(entry.gid.0);
    let network = match (entry.gid_type, gid.to_canonical()) {
        (IBV_GID_TYPE_IB, _) if entry.gid_index == 0 => Network::InfiniBand,
        (IBV_GID_TYPE_ROCE_V2, IpAddr::V4(_)) => Network::Roce4,
        (IBV_GID_TYPE_ROCE_V2, IpAddr::V6(_)) => Network::Roce6,
        _ => return None,
    };
    let prefix_bits = match interfaces.iter().find(|it| it.ip() == gid.to_canonical()).map(|it| &it.addr) {
        Some(IfAddr::V4(address)) => 96 + address.prefixlen,
        Some(IfAddr::V6(address)) => address.prefixlen,
        None => DEFAULT_PREFIX_BITS,
    };
    let is_global = network != Network::InfiniBand || u32::from(port.flags) & IBV_QPF_GRH_REQUIRED != 0;
    let gbit = gbit(port.active_width, port.active_speed);
    Some(Address { network, gid, prefix_bits, lid: port.lid, mtu: port.active_mtu as u8, gbit, is_global })
}

/// Each of the two is one bit, which selects the number of lanes or the rate of a lane.
fn gbit(width: u8, speed: u8) -> u16 {
    let select = |table: &[u16], bit: u8| table.get(bit.trailing_zeros() as usize).copied().unwrap_or(1);
    select(&[1, 4, 8, 12, 2], width) * select(&[2, 4, 8, 10, 14, 25, 50, 100], speed)
}

impl Address {
    /// Whether the packets between the two need a global route header. Both ends must agree on that.
    pub(crate) fn needs_route_to(&self, other: &Self) -> bool {
        self.is_global || other.is_global
    }

    /// Whether `other` is in this one's subnet.
    pub fn is_beside(&self, other: &Self) -> bool {
        let shared_bits = (self.gid.to_bits() ^ other.gid.to_bits()).leading_zeros();
        self.network == other.network && shared_bits >= self.prefix_bits.into()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.network {
            Network::InfiniBand => write!(f, "LID {}", self.lid),
            Network::Roce4 | Network::Roce6 => self.gid.to_canonical().fmt(f),
        }
    }
}

impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{} ({})", self.device.name(), self.number, self.address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn infiniband(flags: u8, active_width: u8, active_speed: u8) -> Address {
        // SAFETY: both structures hold only integers.
        let (entry, port) = unsafe { (mem::zeroed(), mem::zeroed()) };
        address(&entry, &ibv_port_attr { flags, active_width, active_speed, ..port }, &[]).unwrap()
    }

    #[test]
    fn infiniband_takes_a_global_route_only_if_either_port_requires_it() {
        let (plain, virtual_function) = (infiniband(0, 2, 128), infiniband(1, 2, 128));

        assert!(!plain.needs_route_to(&plain));
        assert!(plain.needs_route_to(&virtual_function) && virtual_function.needs_route_to(&plain));
    }

    #[test]
    fn a_rate_is_the_lanes_times_their_speed() {
        let rates = [(2, 128), (16, 64), (2, 16), (1, 32), (0, 0)].map(|(a, b)| infiniband(0, a, b).gbit);

        assert_eq!(rates, [400, 100, 56, 25, 1]);
    }
}
