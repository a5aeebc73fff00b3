//! Memory is reclaimed when an engine dies, and on no lesser evidence.

use std::io::{self, BufRead, BufReader, Lines, Write};
use std::os::fd::OwnedFd;
use std::process::{Child, ChildStderr, ChildStdin, Command, Stdio};
use std::{env, path::Path};

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tensorkeel_core::Error;
use tensorkeel_core::engine::Request;

use crate::node::{CAPACITY, Node};
use crate::raw::{NEVER, RawEngine, call, status};

const SOCKET_VARIABLE: &str = "ENGINE_PROCESS_SOCKET";
const BLOCK: [u8; 4096] = [7; 4096];
/// An engine process has one block pinned, and one reserved.
const HELD: u64 = 2 * BLOCK.len() as u64;

#[test]
fn a_killed_engine_loses_its_pins_and_drafts() {
    let node = Node::start();
    let mut engine = EngineProcess::start(&node);
    assert_eq!(node.used_bytes(), HELD);

    engine.kill();
    node.wait_until_used(0);
    assert_eq!(RawEngine::connect(&node.socket).pins(), 0);
}

#[test]
fn a_paused_engine_keeps_its_bytes_under_pressure() {
    let node = Node::start();
    let mut engine = EngineProcess::start(&node);
    engine.pause();
    press(&node);
    engine.resume();
    engine.order("check");
}

#[test]
fn a_closed_socket_frees_nothing_until_the_process_dies() {
    let node = Node::start();
    let mut engine = EngineProcess::start(&node);
    engine.order("close");
    engine.pause();
    press(&node);
    engine.resume();
    engine.order("check");

    engine.kill();
    node.wait_until_used(0);
}

#[test]
fn a_child_that_inherited_the_socket_keeps_its_dead_parents_pins() {
    let node = Node::start();
    let mut engine = EngineProcess::start(&node);
    engine.order("fork");
    engine.kill();
    press(&node);

    drop(engine);
    node.wait_until_used(0);
}

#[test]
fn a_view_outlives_its_node() {
    let node = Node::start();
    let (mut engine, mut witness) = (EngineProcess::start(&node), RawEngine::connect(&node.socket));
    drop(node);
    assert_eq!(witness.answer(), None);
    engine.order("check");
}

#[test]
fn a_release_counts_even_if_the_socket_closes_behind_it_with_answers_unread() {
    let node = Node::start();
    let mut engine = RawEngine::connect(&node.socket);
    engine.append(&BLOCK).unwrap();
    let view = engine.read();
    engine.free();

    engine.write(&call(1, NEVER, status()).repeat(10_000));
    engine.post(Request::Release(view.pin));
    drop(engine);
    node.wait_until_used(0);
}

/// Overwrites every byte of the arena that can be had, which must be all but what the engine holds.
fn press(node: &Node) {
    let mut other = RawEngine::connect(&node.socket);
    let mut blocks = (0..u32::MAX).map(|number| (!number).to_le_bytes().repeat(BLOCK.len() / 4));
    let taken = blocks.position(|block| matches!(other.append(&block), Err(Error::Full(_)))).unwrap();
    assert_eq!((taken * BLOCK.len()) as u64, u64::from(CAPACITY) - HELD);
    other.free();
}

/// This test binary again, running [`engine_process`]. It ends when its orders do.
struct EngineProcess {
    child: Child,
    orders: ChildStdin,
    reports: Lines<BufReader<ChildStderr>>,
}

impl EngineProcess {
    fn start(node: &Node) -> Self {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", "deaths::engine_process", "--ignored", "--nocapture"]);
        command.env(SOCKET_VARIABLE, &node.socket).stdin(Stdio::piped()).stdout(Stdio::null());
        let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
        let reports = BufReader::new(child.stderr.take().unwrap()).lines();
        let mut engine = Self { orders: child.stdin.take().unwrap(), reports, child };
        engine.order("check");
        engine
    }

    fn order(&mut self, order: &str) {
        writeln!(self.orders, "{order}").unwrap();
        assert_eq!(self.reports.next().unwrap().unwrap(), "done", "the engine failed to {order}");
    }

    fn pause(&self) {
        kill_process(Pid::from_child(&self.child), Signal::STOP).unwrap();
        waitpid(Some(Pid::from_child(&self.child)), WaitOptions::UNTRACED).unwrap();
    }

    fn resume(&self) {
        kill_process(Pid::from_child(&self.child), Signal::CONT).unwrap();
    }

    fn kill(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

impl Drop for EngineProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

#[test]
#[ignore = "the other tests chunk it as their engine"]
fn engine_process() {
    let Some(socket) = env::var_os(SOCKET_VARIABLE) else { return };
    let mut engine = RawEngine::connect(Path::new(&socket));
    engine.append(&BLOCK).unwrap();
    let view = engine.read();
    engine.free();
    engine.draft(&BLOCK).unwrap();

    let mut socket = Some(OwnedFd::from(engine.socket.into_inner()));
    for order in io::stdin().lines() {
        match order.unwrap().as_str() {
            "check" => assert_eq!(engine.mapping.block(view.spans[0], 0).unwrap().data, BLOCK),
            "close" => socket = None,
            // It holds the socket until the test closes the pipe that carried the orders.
            "fork" => drop(Command::new("cat").stderr(socket.take().unwrap()).spawn().unwrap()),
            order => panic!("cannot {order}"),
        }
        eprintln!("done");
    }
}
