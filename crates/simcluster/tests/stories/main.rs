//! Fault stories of whole clusters, in virtual time.

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

mod attachments;
mod calm;
mod campaigns;
mod congestion;
mod cuts;
mod deltas;
mod drives;
mod emptied;
mod fetches;
mod gray;
mod groups;
mod handles;
mod handovers;
mod heirs;
mod idle;
mod keys;
mod long_sessions;
mod marks;
mod moving;
mod overlaps;
mod overload;
mod overview;
mod packing;
mod parity;
mod rank_outcomes;
mod ranks;
mod recovered;
mod retention;
mod room;
mod routing;
mod saved;
mod scale;
mod seats;
mod simulator;
mod slow_drives;
mod states;
mod stops;
mod tenants;
mod training;
mod turnover;
mod upcoming;
mod wear;
mod weights;
mod writers;
