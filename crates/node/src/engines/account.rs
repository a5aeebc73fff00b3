//! What each process takes of the node. It is counted by process, so that more connections get it no more.

use std::cell::Cell;
use std::rc::{Rc, Weak};

use foldhash::HashMap;
use tensorkeel_core::{Error, Result};

use super::access::Caller;

/// Each takes two descriptors, which links to peers must not run out of.
const MAX_CONNECTIONS: usize = 1024;
const MAX_CONNECTIONS_PER_PROCESS: usize = 256;

/// The accounts of the processes that are connected.
pub(super) struct Accounts {
    quota_bytes: u64,
    by_pid: HashMap<i32, Weak<Account>>,
    connections: Rc<Cell<usize>>,
}

#[derive(Default)]
struct Account {
    connections: Cell<usize>,
    held_bytes: Cell<u64>,
}

/// One connection's claim on its process's account.
pub(super) struct Permit {
    pub(super) caller: Caller,
    account: Rc<Account>,
    quota_bytes: u64,
    connections: Rc<Cell<usize>>,
}

/// Bytes that count against a quota until this is dropped.
pub(super) struct Charge {
    account: Rc<Account>,
    bytes: u64,
}

impl Accounts {
    pub(super) fn new(quota_bytes: Option<u64>) -> Self {
        Self {
            quota_bytes: quota_bytes.unwrap_or(u64::MAX),
            by_pid: HashMap::default(),
            connections: Rc::default(),
        }
    }

    pub(super) fn admit(&mut self, caller: Caller) -> Result<Permit> {
        let known = caller.pid.and_then(|pid| self.by_pid.get(&pid)?.upgrade());
        let account = known.unwrap_or_default();
        if account.connections.get() >= MAX_CONNECTIONS_PER_PROCESS {
            let limit = MAX_CONNECTIONS_PER_PROCESS;
            return Err(Error::Full(format!("this process has {limit} connections to the node: share one")));
        }
        if self.connections.get() >= MAX_CONNECTIONS {
            return Err(Error::Full(format!("the node has {MAX_CONNECTIONS} connections from engines")));
        }
        self.by_pid.retain(|_, account| account.strong_count() > 0);
        self.by_pid.extend(caller.pid.map(|pid| (pid, Rc::downgrade(&account))));
        account.connections.update(|count| count + 1);
        self.connections.update(|count| count + 1);
        Ok(Permit { caller, account, quota_bytes: self.quota_bytes, connections: self.connections.clone() })
    }
}

impl Permit {
    pub(super) fn charge(&self, bytes: u64) -> Result<Charge> {
        let (held, quota) = (self.account.held_bytes.get(), self.quota_bytes);
        if bytes > quota - held {
            return Err(Error::Full(format!(
                "this engine holds {held} bytes, and {bytes} more exceed the node's --engine-quota of {quota}"
            )));
        }
        self.account.held_bytes.set(held + bytes);
        Ok(Charge { account: self.account.clone(), bytes })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.account.connections.update(|count| count - 1);
        self.connections.update(|count| count - 1);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.held_bytes.update(|bytes| bytes - self.bytes);
    }
}
