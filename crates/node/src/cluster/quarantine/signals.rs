//! A signal handler that raises an alarm on the thread that faults, and then lets the process die as it would have.

#![expect(unsafe_code, reason = "no library runs a handler on the alternate stack before the one that it replaces")]

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;

use firstlight_compute::budget::{self, HOLD_MAX};

/// The signals that show a fault in the running code. A stack overflow gives `SIGSEGV`, and a failed allocation
/// `SIGABRT`. `SIGBUS` is left out, because it comes from a disk or from memory, and says nothing of the code.
const FAULTS: [c_int; 4] = [libc::SIGSEGV, libc::SIGABRT, libc::SIGILL, libc::SIGFPE];

/// The handlers that were replaced, in the order of [`FAULTS`]. Rust's own reports a stack overflow.
static REPLACED: OnceLock<[libc::sigaction; FAULTS.len()]> = OnceLock::new();

/// Installs the handler, once for the process.
pub(super) fn catch_faults() {
    REPLACED.get_or_init(|| {
        // SAFETY: all zeros is a valid `sigaction`, and `on_fault` has the signature that `SA_SIGINFO` calls for.
        FAULTS.map(|signal| unsafe {
            let [mut action, mut replaced]: [libc::sigaction; 2] = std::mem::zeroed();
            action.sa_sigaction = on_fault as *const () as usize;
            // An overflowed stack has no room for a handler. Rust gives each thread an alternate one.
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
            libc::sigaction(signal, &action, &mut replaced);
            replaced
        })
    });
}

extern "C" fn on_fault(signal: c_int, info: *mut libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, and each of these calls into libc is async-signal-safe.
    unsafe {
        // Whatever goes wrong from here on, the process must not linger.
        libc::alarm(2 * HOLD_MAX.as_secs() as u32);
        let is_from_outside = (*info).si_code == libc::SI_USER;
        let is_from_kernel = (*info).si_code > 0;
        // A signal that was sent to the whole process, as by `kill`, lands on any thread, and so proves nothing.
        if !is_from_outside {
            budget::on_fault();
        }
        let index = FAULTS.iter().position(|&fault| fault == signal);
        match REPLACED.get().zip(index) {
            // The instruction runs again on return, and faults into the former handler.
            Some((replaced, index)) if is_from_kernel => _ = libc::sigaction(signal, &replaced[index], null_mut()),
            _ => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
        }
    }
}
