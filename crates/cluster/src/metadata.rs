//! A local cluster's etcd, and its faults.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use socket2::{Domain, Socket, Type};
use tensorkeel_catalog::{COMPACTION_FLAGS, Quorum};
use tensorkeel_trust::Credentials;

use crate::certificates::Certificates;
use crate::error::cannot;
use crate::process::Process;
use crate::sandbox::Sandbox;
use crate::{ClusterError, ClusterOptions, Disk, Result, locate};

/// Half of etcd's default election timeout suits loopback. A pre-vote keeps a resumed member from
/// deposing the leader.
const TUNING: &str =
    "--heartbeat-interval=50 --election-timeout=500 --pre-vote --logger=zap --log-level=warn";

/// The members of a local etcd. Dropping it ends them, and everything else of their cluster.
pub struct Metadata {
    binary: PathBuf,
    members: Vec<Member>,
    timeout: Duration,
    pub(crate) certificates: Option<Certificates>,
    pub(crate) sandbox: Arc<Sandbox>,
}

/// Which of etcd's members a fault strikes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Members {
    /// Every one.
    All,
    /// The one with this number, from zero.
    One(usize),
}

/// From an optional member's number.
impl From<Option<usize>> for Members {
    fn from(member: Option<usize>) -> Self {
        member.map_or(Self::All, Self::One)
    }
}

struct Member {
    process: Process,
    client: Port,
    peer: Port,
    /// Its disk has been lost, and it has not been through a rejoin since.
    amnesiac: AtomicBool,
}

impl Metadata {
    /// Starts an etcd without any nodes, and returns once every member answers.
    pub async fn start(options: &ClusterOptions) -> Result<Self> {
        if ![1, 3].contains(&options.metadata_members) {
            let members = options.metadata_members;
            return Err(ClusterError::Invalid(format!("etcd has 1 or 3 members here, not {members}")));
        }
        let binary = locate::etcd()?;
        let sandbox = Arc::new(Sandbox::new(options)?);
        let certificates =
            options.secure.then(|| Certificates::make(sandbox.dir().join("certs"))).transpose()?;
        let port = || Port::reserve(if options.secure { "https" } else { "http" });
        let member = |index| {
            let process = Process::new(&sandbox, format!("etcd-{index}"));
            Ok(Member { process, client: port()?, peer: port()?, amnesiac: false.into() })
        };
        let members = (0..options.metadata_members).map(member).collect::<Result<_>>()?;
        let metadata = Self { binary, members, timeout: options.timeout, certificates, sandbox };
        metadata.launch(&metadata.members).await?;
        Ok(metadata)
    }

    /// Where clients connect, by member. They stay the same across restarts.
    pub fn endpoints(&self) -> Vec<String> {
        self.members.iter().map(|member| member.client.url.clone()).collect()
    }

    /// An operator's credentials, if the cluster is secure.
    pub fn credentials(&self) -> Result<Option<Credentials>> {
        self.certificates.as_ref().map(Certificates::operator).transpose()
    }

    /// Where a secure cluster's certificates are, laid out as by `tensorkeel certs --nodes`.
    pub fn certificates_dir(&self) -> Option<&Path> {
        self.certificates.as_ref().map(Certificates::dir)
    }

    /// Where the other members reach one, and its data directory, for playing its operator.
    pub fn peer_url_and_dir(&self, member: usize) -> Result<(&str, &Path)> {
        let member = &self.select(Members::One(member))?[0];
        Ok((&member.peer.url, &member.process.disk.path))
    }

    /// A member's current process.
    pub fn pid(&self, member: usize) -> Result<u32> {
        self.select(Members::One(member))?[0].process.pid()
    }

    /// Starts a stopped member as `tensorkeel metadata rejoin` asks its operator to.
    pub fn start_readmitted(&self, member: usize, initial_cluster: &str) -> Result<()> {
        let member = &self.select(Members::One(member))?[0];
        member.process.spawn(self.command(member, initial_cluster, "existing"))
    }

    /// Stops those of `members` that are running, as a frozen machine would.
    pub fn pause(&self, members: Members) -> Result<()> {
        let mut running = self.select(members)?.iter().filter(|member| member.process.should_answer());
        running.try_for_each(|member| member.process.pause())
    }

    /// Lets those of `members` that are paused go on.
    pub fn resume(&self, members: Members) -> Result<()> {
        self.select(members)?.iter().for_each(|member| member.process.resume());
        Ok(())
    }

    /// Kills `members`, and returns once they are gone.
    pub async fn kill(&self, members: Members) -> Result<()> {
        join_all(self.select(members)?.iter().map(|member| member.process.kill())).await;
        Ok(())
    }

    /// Copies the disks of `members`, for a later [`Disk::Old`].
    pub async fn snapshot(&self, members: Members) -> Result<()> {
        try_join_all(self.select(members)?.iter().map(|member| member.process.snapshot())).await.map(drop)
    }

    /// Kills `members` and starts them again. If that makes a quorum, returns once they answer.
    ///
    /// One of three that loses its disk rejoins by way of [`Quorum`]. If the other two are not both
    /// running, that is an error, and it stays down until a later restart. When all lose their disks it is
    /// a restore from backup, which nodes refuse.
    pub async fn restart(&self, members: Members, disk: impl Into<Disk>) -> Result<()> {
        let (chosen, disk) = (self.select(members)?, disk.into());
        if disk != Disk::Same && chosen.len() == self.members.len() {
            return self.restart_carelessly(members, disk).await;
        }
        self.kill(members).await?;
        for member in chosen {
            member.amnesiac.fetch_or(disk != Disk::Same, Ordering::Relaxed);
        }
        let is_amnesiac = |member: &&Member| member.amnesiac.load(Ordering::Relaxed);
        let (amnesiacs, intact): (Vec<_>, Vec<_>) = chosen.iter().partition(is_amnesiac);
        self.launch(intact).await?;
        for member in amnesiacs {
            self.rejoin(member).await?;
        }
        Ok(())
    }

    /// Restarts `members` as a supervisor that knows no better would, which can lose acknowledged writes.
    pub async fn restart_carelessly(&self, members: Members, disk: Disk) -> Result<()> {
        let chosen = self.select(members)?;
        chosen.iter().try_for_each(|member| member.process.disk.check(disk))?;
        self.kill(members).await?;
        for member in chosen {
            member.process.disk.swap_for(disk).await?;
            member.amnesiac.store(false, Ordering::Relaxed);
        }
        self.launch(chosen).await
    }

    /// Whether most members are neither killed nor paused.
    pub fn has_quorum(&self) -> bool {
        2 * self.members.iter().filter(|member| member.process.should_answer()).count() > self.members.len()
    }

    pub(crate) fn collect(&self) {
        self.members.iter().for_each(|member| member.process.collect());
    }

    async fn rejoin(&self, member: &Member) -> Result<()> {
        let name = &member.process.name;
        if !self.has_quorum() {
            return Err(ClusterError::Invalid(format!("{name} lost its disk, and must wait for the others")));
        }
        let mut others = self.endpoints();
        others.retain(|url| *url != member.client.url);
        let quorum = Quorum::connect(&others, self.credentials()?.as_ref())?;
        let initial_cluster = quorum.readmit(name, &member.peer.url, self.timeout).await?;
        member.process.disk.swap_for(Disk::Empty).await?;
        member.process.spawn(self.command(member, &initial_cluster, "existing"))?;
        quorum.promote(&member.peer.url, self.timeout).await?;
        member.amnesiac.store(false, Ordering::Relaxed);
        self.wait_for(member).await
    }

    async fn launch(&self, members: impl IntoIterator<Item = &Member> + Clone) -> Result<()> {
        let entry = |member: &Member| format!("{}={}", member.process.name, member.peer.url);
        let initial_cluster = self.members.iter().map(entry).collect::<Vec<_>>().join(",");
        for member in members.clone() {
            // A member that finds data on its disk ignores both.
            member.process.spawn(self.command(member, &initial_cluster, "new"))?;
            // New members first ask each other whether they exist. Started together, they all listen
            // without answering, and each waits out two timeouts of a second.
            let log = member.process.disk.path.join("member/wal");
            let has_asked = || async { log.exists().then_some(()).ok_or("it has made no log".to_owned()) };
            member.process.wait_until(self.timeout, has_asked).await?;
        }
        if self.has_quorum() {
            let waits: Vec<_> = members.into_iter().map(|member| self.wait_for(member)).collect();
            try_join_all(waits).await?;
        }
        Ok(())
    }

    async fn wait_for(&self, member: &Member) -> Result<()> {
        let quorum = Quorum::connect(std::slice::from_ref(&member.client.url), self.credentials()?.as_ref())?;
        let probe = || async { quorum.check().await.map_err(|error| error.to_string()) };
        member.process.wait_until(self.timeout, probe).await
    }

    fn command(&self, member: &Member, initial_cluster: &str, state: &str) -> Command {
        let mut command = Command::new(&self.binary);
        // etcd refuses to start if a variable of its own repeats a flag.
        command.env_clear();
        if cfg!(target_arch = "aarch64") {
            command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
        }
        let (client, peer) = (&member.client.url, &member.peer.url);
        command.args(["--name", &member.process.name, "--data-dir"]).arg(&member.process.disk.path);
        command.args(["--listen-client-urls", client, "--advertise-client-urls", client]);
        command.args(["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]);
        command.args(["--initial-cluster", initial_cluster, "--initial-cluster-state", state]);
        self.certificates.iter().for_each(|certificates| certificates.give_to_etcd(&mut command));
        command.args(TUNING.split_whitespace().chain(COMPACTION_FLAGS.split_whitespace()));
        command
    }

    fn select(&self, members: Members) -> Result<&[Member]> {
        match members {
            Members::All => Ok(&self.members),
            Members::One(index) => self.members.get(index).map(std::slice::from_ref).ok_or_else(|| {
                ClusterError::Invalid(format!("there is no etcd member {index} among {}", self.members.len()))
            }),
        }
    }
}

impl Drop for Metadata {
    fn drop(&mut self) {
        self.sandbox.close(|| self.collect());
    }
}

/// A loopback port that the kernel gives to nobody else, even while its etcd is down.
///
/// A socket that is bound but does not listen holds it. etcd can listen beside that, since both allow reuse.
struct Port {
    url: String,
    _holder: Socket,
}

impl Port {
    fn reserve(scheme: &str) -> Result<Self> {
        let reserve = || -> std::io::Result<Self> {
            let holder = Socket::new(Domain::IPV4, Type::STREAM, None)?;
            holder.set_reuse_address(true)?;
            holder.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())?;
            let address = holder.local_addr()?.as_socket().expect("it is an IP socket");
            Ok(Self { url: format!("{scheme}://{address}"), _holder: holder })
        };
        reserve().map_err(cannot("reserve a port"))
    }
}
