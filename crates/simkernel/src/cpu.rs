//! The machine: the trap for system calls, fibers, and each process's copy of the statics.
//!
//! The kernel runs on the stack of the thread that called it, and among that process's statics. So it must use none
//! itself, and no borrow of it lasts across a switch.

use std::arch::{asm, naked_asm};
use std::ffi::{c_int, c_void};
use std::ptr::{self, null_mut};
use std::slice;

use crate::heap::Heap;
use crate::kernel::Kernel;
use crate::syscalls::{Call, Step};

const PR_SET_SYSCALL_USER_DISPATCH: c_int = 59;
const SA_RESTORER: u64 = 0x0400_0000;
/// The registers of a `ucontext_t`, up to and including the instruction pointer.
pub(crate) type Registers = [i64; 17];

/// What no process has a copy of.
struct Machine {
    /// The real kernel reads this at each system call.
    is_trapping: bool,
    heap: *mut Heap,
    kernel_heap: *mut Heap,
    kernel: *mut Kernel,
}

/// It is set before the statics are first copied, so all copies agree.
static mut MACHINE: *mut Machine = null_mut();

/// Where a thread goes on.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Context {
    stack: usize,
    thread_locals: usize,
}

unsafe extern "C" {
    static mut __data_start: u8;
    static mut _end: u8;
}

/// The program's writable statics. Those of the C library lie elsewhere, and are shared.
fn statics() -> *mut [u8] {
    let (start, end) = (&raw mut __data_start, &raw mut _end);
    ptr::slice_from_raw_parts_mut(start, end as usize - start as usize)
}

pub(crate) fn copy_statics() -> Box<[u8]> {
    // SAFETY: the range is mapped, and nothing else runs.
    unsafe { (*statics()).into() }
}

pub(crate) fn save_statics(into: &mut [u8]) {
    // SAFETY: as above.
    into.copy_from_slice(unsafe { &*statics() });
}

/// # Safety
/// Only threads of the process whose copy this is may run from now on.
pub(crate) unsafe fn load_statics(from: &[u8]) {
    // SAFETY: the caller's promise.
    unsafe { (*statics()).copy_from_slice(from) };
}

/// The heap of whatever is running, within a run.
pub(crate) fn heap() -> Option<*mut Heap> {
    // SAFETY: it is written only while the program has one thread, and never freed.
    unsafe { MACHINE.as_ref().map(|machine| machine.heap) }
}

/// Makes the calling thread, which must be the program's only one, the first thread of the kernel that `boot` makes.
pub(crate) fn start(boot: impl FnOnce() -> Kernel) {
    let heap = Heap::create(0);
    let machine = Machine { is_trapping: false, heap, kernel_heap: heap, kernel: null_mut() };
    let flags = (libc::SA_SIGINFO | libc::SA_NODEFER) as u64 | SA_RESTORER;
    let action = [trap as *const () as u64, flags, return_from_trap as *const () as u64, 0];
    // SAFETY: there is one thread. The action has the real kernel's layout, and the machine is never freed.
    unsafe {
        MACHINE = Box::into_raw(Box::new(machine));
        (*MACHINE).kernel = Box::into_raw(Box::new(boot()));
        assert_eq!(
            syscall(libc::SYS_rt_sigaction, [libc::SIGSYS as u64, action.as_ptr() as u64, 0, 8, 0, 0]),
            0
        );
        let (exempt, switch) = (return_from_trap as *const (), &raw mut (*MACHINE).is_trapping);
        let status = libc::prctl(PR_SET_SYSCALL_USER_DISPATCH, 1usize, exempt, 8usize, switch);
        assert_eq!(status, 0, "the simulator needs Linux 5.11");
    }
    leave_kernel();
}

/// Lets a simulated thread use the kernel directly. `work` must not block.
pub(crate) fn with_kernel<T>(work: impl FnOnce(&mut Kernel) -> T) -> T {
    assert!(heap().is_some(), "this is possible only inside a simulated run");
    enter_kernel();
    // SAFETY: nothing else runs until this borrow has ended.
    let output = work(unsafe { kernel() });
    leave_kernel();
    output
}

/// # Safety
/// The borrow must end before the next is taken, and before a switch.
unsafe fn kernel() -> &'static mut Kernel {
    // SAFETY: the caller's promise.
    unsafe { &mut *(*MACHINE).kernel }
}

fn enter_kernel() {
    // SAFETY: only a run gets here, and it has one real thread.
    unsafe {
        (&raw mut (*MACHINE).is_trapping).write_volatile(false);
        (*MACHINE).heap = (*MACHINE).kernel_heap;
    }
}

extern "C" fn leave_kernel() {
    // SAFETY: as above, and the kernel is not borrowed.
    unsafe {
        (*MACHINE).heap = kernel().process().heap;
        (&raw mut (*MACHINE).is_trapping).write_volatile(true);
    }
}

/// A real system call, which leaves `errno` alone.
///
/// # Safety
/// Whatever that call requires.
pub(crate) unsafe fn syscall(number: i64, [a, b, c, d, e, f]: [u64; 6]) -> i64 {
    let result;
    // SAFETY: the caller's promise.
    unsafe {
        asm!("syscall", inlateout("rax") number => result, in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d,
            in("r8") e, in("r9") f, lateout("rcx") _, lateout("r11") _, options(nostack));
    }
    result
}

extern "C" fn trap(_: c_int, _: *mut libc::siginfo_t, context: *mut libc::ucontext_t) {
    use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RSI};
    // SAFETY: the real kernel has put the caller's registers there.
    let registers = unsafe { &mut *(&raw mut (*context).uc_mcontext.gregs).cast::<Registers>() };
    let args = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(|at| registers[at as usize] as u64);
    registers[REG_RAX as usize] = serve(Call::new(registers[REG_RAX as usize], args, Some(registers)));
}

/// Tries a call until it is done, and lets other threads run in between.
fn serve(mut call: Call) -> i64 {
    enter_kernel();
    // SAFETY: each borrow of the kernel ends with its statement. A context is that of a thread which is not running.
    unsafe {
        loop {
            if let Step::Done(result) = kernel().attempt(&mut call) {
                leave_kernel();
                return result;
            }
            if let Some((from, to)) = kernel().schedule() {
                switch(from, to.stack, to.thread_locals);
            }
            if let Some((signal, handler)) = kernel().take_signal() {
                let handler: extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void) =
                    std::mem::transmute(handler);
                leave_kernel();
                handler(signal, &mut std::mem::zeroed(), null_mut());
                enter_kernel();
            }
        }
    }
}

/// The C library would read the real clock without a system call.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut libc::timespec) -> c_int {
    // SAFETY: the caller gives room for the time. The kernel is not borrowed while a simulated thread runs.
    unsafe {
        if is_trapping() {
            time.write(kernel().read_clock(clock));
            return 0;
        }
        libc::syscall(libc::SYS_clock_gettime, clock, time) as c_int
    }
}

/// Replaces the C library's wrappers of the most frequent calls. A trap costs as much as all else that they do.
macro_rules! shortcuts {
    ($($name:ident($($arg:ident),*) = $number:ident;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($arg: u64),*) -> i64 {
            // SAFETY: the caller's promises are passed on.
            unsafe { shortcut(libc::$number, &[$($arg),*]) }
        }
    )*};
}

shortcuts! {
    epoll_wait(epoll, events, most, timeout) = SYS_epoll_wait;
    recv(socket, bytes, len, flags) = SYS_recvfrom;
    send(socket, bytes, len, flags) = SYS_sendto;
}

unsafe fn shortcut(number: i64, given: &[u64]) -> i64 {
    let args = std::array::from_fn(|at| given.get(at).copied().unwrap_or(0));
    // SAFETY: the caller's promises are passed on, and `errno` is this thread's own.
    unsafe {
        let result = if is_trapping() { serve(Call::new(number, args, None)) } else { syscall(number, args) };
        if result < 0 {
            *libc::__errno_location() = -result as c_int;
        }
        result.max(-1)
    }
}

fn is_trapping() -> bool {
    // SAFETY: it is written only while the program has one thread, and never freed.
    unsafe { MACHINE.as_ref().is_some_and(|machine| machine.is_trapping) }
}

impl Context {
    pub(crate) fn of_this_thread() -> Self {
        let thread_locals;
        // SAFETY: it only reads a register.
        unsafe { asm!("rdfsbase {}", out(reg) thread_locals, options(nomem, nostack)) };
        Self { stack: 0, thread_locals }
    }

    /// A thread that returns zero from the `clone` which was called with `registers`.
    ///
    /// # Safety
    /// `stack` must be the top of an unused stack.
    pub(crate) unsafe fn of_clone(registers: &Registers, stack: usize, thread_locals: usize) -> Self {
        let mut registers = *registers;
        (registers[libc::REG_RAX as usize], registers[libc::REG_RSP as usize]) = (0, stack as i64);
        // What `switch` pops: six registers and where to return. `begin` finds the rest above that.
        let bottom = (stack - 512) / 16 * 16 - 7 * 8;
        // SAFETY: the caller's promise.
        let frame = unsafe { slice::from_raw_parts_mut(bottom as *mut i64, 7 + registers.len()) };
        frame[6] = begin as *const () as i64;
        frame[7..].copy_from_slice(&registers);
        Self { stack: bottom, thread_locals }
    }

    pub(crate) fn saved_stack(&mut self) -> *mut usize {
        &raw mut self.stack
    }
}

#[unsafe(naked)]
unsafe extern "C" fn switch(from: *mut usize, stack: usize, thread_locals: usize) {
    naked_asm!(
        "push rbx; push rbp; push r12; push r13; push r14; push r15",
        "mov [rdi], rsp; mov rsp, rsi; wrfsbase rdx",
        "pop r15; pop r14; pop r13; pop r12; pop rbp; pop rbx; ret",
    )
}

/// A system call destroys `rcx`, so that can hold where to go on.
#[unsafe(naked)]
unsafe extern "C" fn begin() {
    naked_asm!(
        "call {leave_kernel}",
        "pop r8; pop r9; pop r10; pop r11; pop r12; pop r13; pop r14; pop r15",
        "pop rdi; pop rsi; pop rbp; pop rbx; pop rdx; pop rax",
        "mov rcx, [rsp + 16]; mov rsp, [rsp + 8]; jmp rcx",
        leave_kernel = sym leave_kernel,
    )
}

/// The one system call that is not trapped.
#[unsafe(naked)]
unsafe extern "C" fn return_from_trap() {
    naked_asm!("mov eax, {number}; syscall; ud2", number = const libc::SYS_rt_sigreturn)
}
