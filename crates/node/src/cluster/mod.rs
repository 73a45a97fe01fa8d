//! What the nodes of a cluster share: members, tokens, the catalog, job records and the messages between them.

pub(crate) mod access;
pub(crate) mod catalog;
pub(crate) mod clock;
pub(crate) mod copies;
pub(crate) mod lifecycle;
pub(crate) mod lineage;
pub(crate) mod load;
pub(crate) mod membership;
pub(crate) mod quarantine;
pub(crate) mod records;
pub(crate) mod suspicion;
pub(crate) mod versions;
pub(crate) mod wire;
