//! A real etcd cluster, from the `PATH`, on free loopback ports.

use std::fs::{self, File};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use serde_json::{Value, json};

use super::*;

const FIRST_PORT: u16 = 23_791;

/// Addresses are counted out, since two random ones can be the same.
static NEXT_CLUSTER: AtomicU8 = AtomicU8::new(1);

pub(super) struct EtcdCluster {
    pub(super) endpoints: Vec<String>,
    members: Vec<Child>,
    dir: tempfile::TempDir,
}

impl EtcdCluster {
    pub(super) async fn start(size: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        // Ports are free because the address is this cluster's own, and the kernel hands out only higher ones. Probing
        // for one would not do: a process that another test is starting can keep the probe's socket open.
        let (process, number) = (std::process::id(), NEXT_CLUSTER.fetch_add(1, Relaxed));
        let host = format!("127.{}.{}.{number}", 1 + process / 256 % 254, process % 256);
        let urls: Vec<_> = (FIRST_PORT..).take(2 * size).map(|port| format!("http://{host}:{port}")).collect();
        let (endpoints, peers) = urls.split_at(size);
        let roster: Vec<_> = peers.iter().enumerate().map(|(index, peer)| format!("m{index}={peer}")).collect();
        let member = |index: usize| {
            Command::new("etcd")
                .args(["--name", &format!("m{index}"), "--initial-cluster", &roster.join(",")])
                .args(["--listen-client-urls", &endpoints[index], "--advertise-client-urls", &endpoints[index]])
                .args(["--listen-peer-urls", &peers[index], "--initial-advertise-peer-urls", &peers[index]])
                .current_dir(dir.path())
                .stderr(File::create(dir.path().join(format!("m{index}.log"))).unwrap())
                .spawn()
                .expect("these tests need etcd on the PATH: install etcd-server")
        };
        let cluster = Self { endpoints: endpoints.to_vec(), members: (0..size).map(member).collect(), dir };
        for member in 0..size {
            let store = cluster.store_at(member);
            until_ok(|| store.get("ready")).await;
        }
        cluster
    }

    pub(super) fn store(&self) -> MetaStore {
        MetaStore::etcd(&self.endpoints, "test", Default::default()).unwrap()
    }

    /// A client that knows only one member.
    pub(super) fn store_at(&self, member: usize) -> MetaStore {
        MetaStore::etcd(&self.endpoints[member..=member], "test", Default::default()).unwrap()
    }

    pub(super) async fn leader(&self) -> usize {
        eventually(async {
            for member in (0..self.members.len()).cycle() {
                let status = self.post(member, "maintenance/status", json!({})).await;
                if status["leader"] == status["header"]["member_id"] {
                    return member;
                }
            }
            unreachable!("a cluster has members")
        })
        .await
    }

    pub(super) async fn post(&self, member: usize, method: &str, request: Value) -> Value {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let response = client.post(format!("{}/v3/{method}", self.endpoints[member])).json(&request).send().await;
        response.unwrap().error_for_status().unwrap().json().await.unwrap()
    }

    pub(super) fn signal(&self, member: usize, signal: &str) {
        let command = format!("kill -{signal} {}", self.members[member].id());
        assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
    }
}

impl Drop for EtcdCluster {
    fn drop(&mut self) {
        for (index, member) in self.members.iter_mut().enumerate() {
            let _ = member.kill();
            let _ = member.wait();
            if std::thread::panicking() {
                eprintln!("{}", fs::read_to_string(self.dir.path().join(format!("m{index}.log"))).unwrap_or_default());
            }
        }
    }
}
