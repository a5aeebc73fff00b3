//! The part of libibverbs' binary interface that this crate uses. Names are those of `infiniband/verbs.h`.
//!
//! A structure that only the library allocates is declared as far as its last field of interest.
//! `make test-rdma` checks every offset and constant against the header.

#![expect(non_camel_case_types, reason = "the header's names")]

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::io;
use std::ptr::NonNull;
use std::sync::LazyLock;

use libloading::Library;

const LIBRARY: &str = "libibverbs.so.1";

macro_rules! constants {
    ($($name:ident = $value:expr;)*) => {
        $(pub(crate) const $name: u32 = $value;)*
        #[cfg(test)]
        const CONSTANTS: &[(&str, u32)] = &[$((stringify!($name), $name)),*];
    };
}

/// A field whose name begins with `_` stands for some that are of no interest.
macro_rules! structures {
    ($($name:ident { $($field:ident: $type:ty),* $(,)? })*) => {
        $(#[repr(C)] #[derive(Clone, Copy)] pub(crate) struct $name { $(pub(crate) $field: $type),* })*
        #[cfg(test)]
        const OFFSETS: &[(&str, &str, usize)] =
            &[$($((stringify!($name), stringify!($field), std::mem::offset_of!($name, $field))),*),*];
    };
}

macro_rules! functions {
    ($(fn $name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub(crate) struct Verbs {
            $(pub(crate) $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
            _library: Library,
        }

        fn load() -> Result<Verbs, libloading::Error> {
            // SAFETY: the library's initialisers have no preconditions, each type is the header's, and the
            // pointers are kept together with the library.
            unsafe {
                let library = Library::new(LIBRARY)?;
                Ok(Verbs { $($name: *library.get(stringify!($name))?,)* _library: library })
            }
        }
    };
}

constants! {
    IBV_TRANSPORT_IB = 0;
    IBV_PORT_ACTIVE = 4;
    IBV_QPF_GRH_REQUIRED = 1;
    IBV_GID_TYPE_IB = 0;
    IBV_GID_TYPE_ROCE_V2 = 2;
    IBV_ACCESS_LOCAL_WRITE = 1;
    IBV_ACCESS_RELAXED_ORDERING = 1 << 20;
    IBV_QPT_RC = 2;
    IBV_QPS_INIT = 1;
    IBV_QPS_RTR = 2;
    IBV_QPS_RTS = 3;
    IBV_WR_SEND = 2;
    IBV_SEND_SIGNALED = 2;
    IBV_SEND_SOLICITED = 4;
    IBV_WC_SUCCESS = 0;
    IBV_QP_STATE = 1;
    IBV_QP_ACCESS_FLAGS = 1 << 3;
    IBV_QP_PKEY_INDEX = 1 << 4;
    IBV_QP_PORT = 1 << 5;
    IBV_QP_AV = 1 << 7;
    IBV_QP_PATH_MTU = 1 << 8;
    IBV_QP_TIMEOUT = 1 << 9;
    IBV_QP_RETRY_CNT = 1 << 10;
    IBV_QP_RNR_RETRY = 1 << 11;
    IBV_QP_RQ_PSN = 1 << 12;
    IBV_QP_MAX_QP_RD_ATOMIC = 1 << 13;
    IBV_QP_MIN_RNR_TIMER = 1 << 15;
    IBV_QP_SQ_PSN = 1 << 16;
    IBV_QP_MAX_DEST_RD_ATOMIC = 1 << 17;
    IBV_QP_DEST_QPN = 1 << 20;
}

#[repr(C, align(8))]
#[derive(Clone, Copy)]
pub(crate) struct ibv_gid(pub(crate) [u8; 16]);

pub(crate) type ibv_pd = c_void;
pub(crate) type ibv_cq = c_void;

structures! {
    ibv_device { _ops: [usize; 2], _node_type: c_int, transport_type: u32, name: [c_char; 64] }
    ibv_context { _device: usize, ops: ibv_context_ops, _cmd_fd: c_int, _async_fd: c_int, num_comp_vectors: c_int }
    ibv_device_attr { _first: [u64; 10], max_mr_size: u64, _rest: [u64; 18] }
    ibv_context_ops {
        _first: [usize; 11],
        poll_cq: unsafe extern "C" fn(*mut ibv_cq, c_int, *mut ibv_wc) -> c_int,
        req_notify_cq: unsafe extern "C" fn(*mut ibv_cq, c_int) -> c_int,
        _second: [usize; 12],
        post_send: unsafe extern "C" fn(*mut ibv_qp, *mut ibv_send_wr, *mut *mut ibv_send_wr) -> c_int,
        post_recv: unsafe extern "C" fn(*mut ibv_qp, *mut ibv_recv_wr, *mut *mut ibv_recv_wr) -> c_int,
        _third: [usize; 5],
    }
    ibv_mr { _first: [usize; 4], _handle: u32, lkey: u32, rkey: u32 }
    ibv_comp_channel { _context: usize, fd: c_int }
    ibv_qp { _first: [usize; 6], _handle: u32, qp_num: u32 }
    ibv_port_attr {
        state: u32, _max_mtu: u32, active_mtu: u32, _first: [u16; 11], lid: u16, _second: [u8; 7], active_width: u8,
        active_speed: u8, _third: [u8; 2], flags: u8, _rest: [u32; 5],
    }
    ibv_gid_entry { gid: ibv_gid, gid_index: u32, port_num: u32, gid_type: u32, _ndev_ifindex: u32 }
    ibv_qp_cap { max_send_wr: u32, max_recv_wr: u32, max_send_sge: u32, max_recv_sge: u32, _max_inline_data: u32 }
    ibv_qp_init_attr {
        _context: usize, send_cq: *mut ibv_cq, recv_cq: *mut ibv_cq, _srq: usize, cap: ibv_qp_cap, qp_type: u32,
        sq_sig_all: c_int,
    }
    ibv_global_route { dgid: ibv_gid, _flow_label: u32, sgid_index: u8, hop_limit: u8, traffic_class: u8 }
    ibv_ah_attr { grh: ibv_global_route, dlid: u16, _first: [u8; 3], is_global: u8, port_num: u8 }
    ibv_qp_attr {
        qp_state: u32, _cur_qp_state: u32, path_mtu: u32, _first: [u32; 2], rq_psn: u32, sq_psn: u32,
        dest_qp_num: u32, qp_access_flags: c_uint, _cap: ibv_qp_cap, ah_attr: ibv_ah_attr, _alt_ah_attr: ibv_ah_attr,
        _second: [u8; 6], max_rd_atomic: u8, _max_dest_rd_atomic: u8,
        min_rnr_timer: u8, port_num: u8, timeout: u8, retry_cnt: u8, rnr_retry: u8,
        _rate_limit: [u32; 1],
    }
    ibv_sge { addr: u64, length: u32, lkey: u32 }
    ibv_send_wr {
        _wr_id: u64, next: *mut ibv_send_wr, sg_list: *mut ibv_sge, num_sge: c_int, opcode: u32, send_flags: u32,
        _imm_data: u32, wr: [u64; 4], _rest: [u64; 7],
    }
    ibv_recv_wr { _wr_id: u64, next: *mut ibv_recv_wr, sg_list: *mut ibv_sge, num_sge: c_int }
    ibv_wc { _wr_id: u64, status: u32, _first: [u32; 2], byte_len: u32, _rest: [u32; 6] }
}

functions! {
    fn ibv_get_device_list(*mut c_int) -> *mut *mut ibv_device;
    fn ibv_free_device_list(*mut *mut ibv_device);
    fn ibv_open_device(*mut ibv_device) -> *mut ibv_context;
    fn ibv_close_device(*mut ibv_context) -> c_int;
    fn ibv_query_device(*mut ibv_context, *mut ibv_device_attr) -> c_int;
    fn ibv_query_port(*mut ibv_context, u8, *mut ibv_port_attr) -> c_int;
    fn _ibv_query_gid_table(*mut ibv_context, *mut ibv_gid_entry, usize, u32, usize) -> isize;
    fn ibv_alloc_pd(*mut ibv_context) -> *mut ibv_pd;
    fn ibv_dealloc_pd(*mut ibv_pd) -> c_int;
    fn ibv_reg_mr_iova2(*mut ibv_pd, *mut c_void, usize, u64, c_uint) -> *mut ibv_mr;
    fn ibv_dereg_mr(*mut ibv_mr) -> c_int;
    fn ibv_create_comp_channel(*mut ibv_context) -> *mut ibv_comp_channel;
    fn ibv_destroy_comp_channel(*mut ibv_comp_channel) -> c_int;
    fn ibv_create_cq(*mut ibv_context, c_int, *mut c_void, *mut ibv_comp_channel, c_int) -> *mut ibv_cq;
    fn ibv_destroy_cq(*mut ibv_cq) -> c_int;
    fn ibv_get_cq_event(*mut ibv_comp_channel, *mut *mut ibv_cq, *mut *mut c_void) -> c_int;
    fn ibv_ack_cq_events(*mut ibv_cq, c_uint);
    fn ibv_create_qp(*mut ibv_pd, *mut ibv_qp_init_attr) -> *mut ibv_qp;
    fn ibv_modify_qp(*mut ibv_qp, *mut ibv_qp_attr, c_uint) -> c_int;
    fn ibv_destroy_qp(*mut ibv_qp) -> c_int;
    fn ibv_wc_status_str(u32) -> *const c_char;
}

/// The library, which is loaded once and stays.
pub(crate) fn verbs() -> io::Result<&'static Verbs> {
    static VERBS: LazyLock<Result<Verbs, libloading::Error>> = LazyLock::new(load);
    VERBS.as_ref().map_err(|error| {
        let cause = std::error::Error::source(error).unwrap_or(error);
        io::Error::other(format!("cannot load libibverbs, of rdma-core 32 or later: {cause}"))
    })
}

/// An object of the library, which is destroyed with this.
pub(crate) struct Owned<T> {
    object: NonNull<T>,
    destroy: unsafe extern "C" fn(*mut T) -> c_int,
}

// SAFETY: libibverbs' objects belong to no thread, and its calls take their own locks.
unsafe impl<T> Send for Owned<T> {}
// SAFETY: as above.
unsafe impl<T> Sync for Owned<T> {}

impl<T> Owned<T> {
    /// Takes what a call has just returned, which is null if it failed to do `what`.
    ///
    /// # Safety
    /// `destroy` must be the object's destructor, and the result must be dropped before what the object was made from.
    pub(crate) unsafe fn new(
        what: &str,
        object: *mut T,
        destroy: unsafe extern "C" fn(*mut T) -> c_int,
    ) -> io::Result<Self> {
        let object = NonNull::new(object).ok_or_else(|| failure(what, io::Error::last_os_error()))?;
        Ok(Self { object, destroy })
    }

    pub(crate) fn as_ptr(&self) -> *mut T {
        self.object.as_ptr()
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        // SAFETY: see `new`.
        let status = unsafe { (self.destroy)(self.object.as_ptr()) };
        // `EIO` means that the device has been removed. After any other failure its card might still write to memory
        // that is about to be reused, which unwinding would not prevent.
        if status != 0 && status != libc::EIO {
            eprintln!("cannot destroy an RDMA object: {}", io::Error::from_raw_os_error(status));
            std::process::abort();
        }
    }
}

/// The outcome of a call that returns zero or an `errno`.
pub(crate) fn check(what: &str, status: c_int) -> io::Result<()> {
    match status {
        0 => Ok(()),
        -1 => Err(failure(what, io::Error::last_os_error())),
        _ => Err(failure(what, io::Error::from_raw_os_error(status.abs()))),
    }
}

fn failure(what: &str, cause: io::Error) -> io::Error {
    io::Error::other(format!("cannot {what}: {cause}"))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    #[ignore = "needs libibverbs' header: make test-rdma"]
    fn every_offset_and_constant_is_the_header_s() {
        macro_rules! sizes {
            ($($name:ident),*) => { [$(format!("sizeof(struct {}) <= {}", stringify!($name), size_of::<$name>())),*] };
        }
        let named = OFFSETS.iter().filter(|(_, field, _)| !field.starts_with('_'));
        let offsets = named.map(|(name, field, at)| format!("offsetof(struct {name}, {field}) == {at}"));
        let constants = CONSTANTS.iter().map(|(name, value)| format!("{name} == {value}"));
        let allocated_here = sizes![
            ibv_device_attr,
            ibv_port_attr,
            ibv_gid_entry,
            ibv_qp_init_attr,
            ibv_qp_attr,
            ibv_send_wr,
            ibv_recv_wr,
            ibv_wc
        ];
        let facts = offsets.chain(constants).chain(allocated_here);
        let source = String::from_iter(facts.map(|fact| format!("_Static_assert({fact}, \"{fact}\");\n")));

        let flags = ["-fsyntax-only", "-include", "infiniband/verbs.h", "-x", "c", "-"];
        let mut compiler = Command::new("cc").args(flags).stdin(Stdio::piped()).spawn().unwrap();
        compiler.stdin.take().unwrap().write_all(source.as_bytes()).unwrap();
        assert!(compiler.wait().unwrap().success());
    }
}
