//! The process: sockets, disks, scheduling and the API.
