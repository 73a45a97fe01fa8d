//! Submits jobs, follows their answers, and fails over between nodes.
