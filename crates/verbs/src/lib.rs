//! RDMA devices, registered memory and reliable queue pairs, for InfiniBand and RoCE v2.
//!
//! libibverbs is loaded at run time, so nothing of it is needed to build, nor to run without RDMA.
//!
//! Only sends and receives are offered, and no memory is ever registered for remote access. So a card touches only
//! what its own process has posted. A call that posts borrows the bytes, and returns only once the card has finished
//! with them or the queue pair is destroyed.

mod device;
mod port;
mod queue_pair;
mod registration;
mod sys;

pub use device::Device;
pub use port::{Address, Network, Port};
pub use queue_pair::{End, MAX_MESSAGES, QueuePair, Wait};
pub use registration::{Buffer, Registration};
