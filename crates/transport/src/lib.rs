//! How nodes reach each other: [`Links`] for small messages and [`Streams`] for payloads.
//!
//! Both share one listening port, one link rate and one injected partition. Streams also use a host's other `rails`. Both address a process
//! ([`NodeId`](tensorkeel_core::NodeId)), so nothing meant for one life of a node reaches another.
//! Neither knows what messages mean. With [`Security`], every connection begins with mutual TLS,
//! links stay encrypted, and streams do if either end asks for it. Two nodes that cannot reach each
//! other talk through a third. With [`Rdma`], payloads that are not encrypted go by that wherever it works.

mod counts;
mod descriptors;
mod endpoint;
mod handshake;
mod handshake_queue;
mod links;
mod listener;
mod packing;
mod rails;
mod rdma;
mod relay;
mod socket;
mod streams;
mod tls;
mod workers;

pub use counts::{SentMessages, connections};
pub use descriptors::raise_descriptor_limit;
pub use handshake::finds_other_release;
pub use links::{Channel, Down, Links, MAX_MESSAGE_BYTES};
pub use listener::{Listener, Transport};
pub use packing::Packing;
pub use rails::MAX_RAILS;
pub use rdma::{Rdma, RdmaFigures};
pub use streams::{Canceller, PACKED_PIECE_BYTES, Service, Stream, Streams, pack_pieces, unpack_pieces};
pub use tensorkeel_shaper::{Began, Urgency};
pub use tls::{Payloads, Security};
pub use workers::Workers;
