//! What is done with a fuzzer's input, for everything that decodes bytes from outside the process.
//!
//! The fuzzer itself is in `fuzz/`, apart from the workspace. The targets are here so that every check compiles them.

mod directory;
mod files;
mod live;
mod machines;
mod packing;
mod patches;
mod script;
mod sockets;
mod stored;

use sockets::Door;

/// Gives `input` to the target of this name, which fails by a panic on any thread.
pub fn run(target: &str, input: &[u8]) {
    match target {
        "handshakes" => sockets::run(input, &[Door::PeerPort, Door::EnginePort, Door::PeerHello]),
        // Engines' calls make the node ask the false peer, whose answers are then listened to.
        "links" => sockets::run(input, &[Door::Link, Door::Link, Door::Link, Door::Engine]),
        "streams" => sockets::run(input, &[Door::Stream]),
        "engine" => sockets::run(input, &[Door::Engine]),
        "publisher" => sockets::run(input, &[Door::Publisher]),
        "directory" => directory::run(input),
        "machines" => machines::run(input),
        "files" => files::run(input),
        "stored" => stored::run(input),
        "packing" => packing::run(input),
        "patches" => patches::run(input),
        other => panic!("there is no target called {other}"),
    }
}
