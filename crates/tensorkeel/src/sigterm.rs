//! No SIGTERM is lost, whenever it comes. A container's runtime sends only one.
//!
//! Linux drops a signal for process 1 of a container unless that has a handler, and a command installs its own only
//! once it has something to hand over.

use std::sync::atomic::{AtomicBool, Ordering};
use std::{mem, ptr};

use libc::{SIGTERM, c_int, sighandler_t};

static HAS_COME: AtomicBool = AtomicBool::new(false);

/// Has SIGTERM end this process, until another handler is installed. If one has come already, it ends now.
pub(crate) fn ends_the_process() {
    set_handler(own_handler());
    if HAS_COME.load(Ordering::SeqCst) {
        on_signal(SIGTERM);
    }
}

/// Tokio's handler calls the one that it has replaced, so this hears of every signal.
extern "C" fn on_signal(_: c_int) {
    HAS_COME.store(true, Ordering::SeqCst);
    // SAFETY: a zeroed `sigaction` is valid, and all these calls may be made in a signal handler.
    unsafe {
        let mut installed: libc::sigaction = mem::zeroed();
        libc::sigaction(SIGTERM, ptr::null(), &raw mut installed);
        if installed.sa_sigaction == own_handler() {
            set_handler(libc::SIG_DFL);
            libc::raise(SIGTERM);
            // Only process 1 outlasts that.
            libc::_exit(128 + SIGTERM);
        }
    }
}

fn own_handler() -> sighandler_t {
    on_signal as extern "C" fn(c_int) as sighandler_t
}

fn set_handler(handler: sighandler_t) {
    // SAFETY: a zeroed `sigaction` is valid, and `handler` is the default or `on_signal`.
    unsafe {
        let action = libc::sigaction { sa_sigaction: handler, sa_flags: libc::SA_NODEFER, ..mem::zeroed() };
        libc::sigaction(SIGTERM, &raw const action, ptr::null_mut());
    }
}
