//! The process: sockets, disks, scheduling and the API.

pub mod exchange;
