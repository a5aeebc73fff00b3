//! Checks of this machine. Limits are those of this process, so run it as the node is run.

use std::fs::{File, TryLockError, read_to_string};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use rustix::fs::{Access, access, major, minor, statfs};
use rustix::process::{Gid, Resource, getegid, geteuid, getgroups, getrlimit};
use tensorkeel_core::weights::publish::socket_beside;
use tensorkeel_node::{CacheDisk, Config, NodeError};

use super::Finding;

/// A link and a few streams for each peer, and the engines' sockets.
const DESCRIPTORS_PER_PEER: u64 = 8;
const OTHER_DESCRIPTORS: u64 = 1024;
const SHARED_HUGE_PAGES: &str = "/sys/kernel/mm/transparent_hugepage/shmem_enabled";
const RENEWAL_NOTICE: Duration = Duration::from_hours(30 * 24);
const TMPFS_MAGIC: u64 = 0x0102_1994;

pub(super) fn examine(config: &Config, is_running: bool) -> Vec<Finding> {
    let meminfo = read_to_string("/proc/meminfo").unwrap_or_default();
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    let mut findings = vec![
        security(config),
        descriptors(getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX), config.initial_hosts),
        memory(config.memory_bytes, &meminfo, cgroup_limit(), is_running),
        swap(&meminfo),
        huge_pages(&release, read_to_string(SHARED_HUGE_PAGES).ok().as_deref()),
        directory("data", &config.data_dir),
        directory("socket", config.socket.parent().unwrap_or(Path::new("/"))),
    ];
    if !is_running && !geteuid().is_root() {
        let own = [getgroups().unwrap_or_default(), vec![getegid()]].concat();
        findings.extend(foreign_group(config.access.file_group(), &own));
    }
    findings.extend(config.cache_disk.iter().flat_map(|disk| drives(disk, is_running)));
    let ports =
        config.http.iter().map(|http| http.listen).chain([config.listen]).chain(config.rails.iter().copied());
    // Each is kept until all have been tried, since the node needs them at once.
    let listeners = Vec::from_iter(ports.filter(|_| !is_running).map(port));
    findings.extend(listeners.into_iter().filter_map(Result::err));
    let own_files = ["lock", "watermark"].map(|it| config.data_dir.join(it));
    let leads_nowhere = |path: &Path| path.is_symlink() && !path.exists();
    for socket in [config.socket.clone(), socket_beside(&config.socket)] {
        if config.data_dir.starts_with(&socket)
            || own_files.contains(&socket)
            || leads_nowhere(&socket)
            || socket.metadata().is_ok_and(|it| !it.file_type().is_socket())
        {
            let problem = format!("{} is taken by something that is no socket", socket.display());
            findings.push(Finding::new("files", problem).fail_if(true, "give --socket a name of its own"));
        }
    }
    for file in own_files.iter().filter(|it| it.is_dir() || it.ends_with("lock") && leads_nowhere(it)) {
        let problem = format!("{} is no file", file.display());
        findings.push(Finding::new("files", problem).fail_if(true, "remove it, or give another --data-dir"));
    }
    let locks = || read_to_string("/proc/locks").unwrap_or_default();
    if !is_running && is_locked(&config.data_dir.join("lock"), &locks()) {
        let problem = format!("a running node has locked {}", config.data_dir.display());
        let fix = "stop that node, which may be waiting for etcd, or give another --data-dir";
        findings.push(Finding::new("files", problem).fail_if(true, fix));
    }
    if !is_running && let Err(error) = config.check_files() {
        findings.push(Finding::new("files", error).fail_if(true, "correct that file, or name another"));
    }
    findings
}

/// A node can give its socket only to one of its `own` groups.
fn foreign_group(group: Option<u32>, own: &[Gid]) -> Option<Finding> {
    let group = group.filter(|group| own.iter().all(|it| it.as_raw() != *group))?;
    let found = Finding::new("socket", format!("this user is not in the socket's group {group}"));
    Some(found.fail_if(true, "add the node's user to that group"))
}

/// Only a port that cannot be had is worth a line.
fn port(address: SocketAddr) -> Result<TcpListener, Finding> {
    let fix = "stop what listens there, which may be a node that waits for etcd, or give another address";
    TcpListener::bind(address).map_err(|error| {
        Finding::new("port", format!("cannot listen on {address}: {error}")).fail_if(true, fix)
    })
}

/// The kernel's list of `locks` leaves out other containers', and only the node's user can try the lock itself.
///
/// A node that is just starting waits for a shared lock to go.
fn is_locked(path: &Path, locks: &str) -> bool {
    let Ok(file) = path.metadata() else { return false };
    if let Some(Ok(lock)) = file.is_file().then(|| File::open(path)) {
        return matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock));
    }
    let name = format!("{:02x}:{:02x}:{}", major(file.dev()), minor(file.dev()), file.ino());
    locks.split_whitespace().any(|word| word == name)
}

fn security(config: &Config) -> Finding {
    let fix = "make certificates with `tensorkeel certs DIR`, and give --certs DIR/node";
    match (config.check_security().and_then(|()| config.certificate_expiry()), &config.certs) {
        (Err(error @ NodeError::RdmaCannotEncrypt), _) => {
            Finding::new("security", error).fail_if(true, "choose between RDMA and encrypted payloads")
        }
        (Err(error), _) => Finding::new("security", error).fail_if(true, fix),
        (Ok(Some(expiry)), Some(dir)) => {
            let until = humantime::format_rfc3339_seconds(expiry);
            let payloads = if config.encrypts_payloads() { "encrypted" } else { "in clear" };
            let found =
                format!("certificates from {}, valid until {until}; payloads go {payloads}", dir.display());
            Finding::new("security", found)
                .warn_if(expiry < SystemTime::now() + RENEWAL_NOTICE, "renew them, as the runbook says")
        }
        (Ok(_), _) => Finding::new("security", format!("no certificates, listening on {}", config.listen))
            .warn_if(config.rails.iter().chain([&config.listen]).any(|it| !it.ip().is_loopback()), fix),
    }
}

fn descriptors(limit: u64, hosts: u32) -> Finding {
    let needed = OTHER_DESCRIPTORS + DESCRIPTORS_PER_PEER * u64::from(hosts);
    Finding::new("open files", format!("up to {limit}, of which a cluster of {hosts} takes about {needed}"))
        .warn_if(
            limit < needed,
            "raise the hard limit: LimitNOFILE=65536 for systemd, or nofile in limits.conf",
        )
}

fn memory(arena_bytes: u64, meminfo: &str, cgroup_limit: Option<u64>, is_running: bool) -> Finding {
    // A running node has taken its arena already.
    let free = meminfo_bytes(meminfo, if is_running { "MemTotal" } else { "MemAvailable" });
    let room = free.into_iter().chain(cgroup_limit).min().unwrap_or(u64::MAX);
    let fix = "lower --memory, or raise the limit of the container or service";
    Finding::new("memory", format!("an arena of {}, and room for {}", ByteSize(arena_bytes), ByteSize(room)))
        .fail_if(arena_bytes > room, fix)
        .warn_if(arena_bytes > room / 10 * 9, format!("little is left for the directory and engines: {fix}"))
}

fn swap(meminfo: &str) -> Finding {
    match meminfo_bytes(meminfo, "SwapTotal").unwrap_or(0) {
        0 => Finding::new("swap", "none"),
        bytes => Finding::new("swap", format!("{}, to which the arena may be paged out", ByteSize(bytes)))
            .warn_if(true, "run `swapoff -a`, or set MemorySwapMax=0 for the service"),
    }
}

/// The node asks for each huge page itself, which Linux grants from 6.1 on unless they are denied.
fn huge_pages(release: &str, setting: Option<&str>) -> Finding {
    let chosen = setting.and_then(|text| Some(text.split_once('[')?.1.split_once(']')?.0));
    let unasked = matches!(chosen, Some("always" | "within_size" | "force"));
    Finding::new("huge pages", format!("Linux {release}, shmem_enabled is {}", chosen.unwrap_or("missing")))
        .warn_if(
            chosen.is_none(),
            "engines connect and copy more slowly: use a kernel with transparent huge pages",
        )
        .warn_if(
            chosen == Some("deny") || (!unasked && numbers(release) < vec![6, 1]),
            format!("engines connect and copy more slowly: echo within_size > {SHARED_HUGE_PAGES}"),
        )
}

/// Each directory is meant to be a drive of its own, and takes an equal share of the capacity.
fn drives(disk: &CacheDisk, is_running: bool) -> impl Iterator<Item = Finding> {
    let share = disk.capacity_bytes / disk.dirs.len() as u64;
    let device = |dir: &Path| nearest(dir).metadata().map(|it| it.dev()).ok();
    disk.dirs.iter().enumerate().map(move |(index, dir)| {
        let system = statfs(nearest(dir)).ok();
        let is_short = system.is_some_and(|it| it.f_bavail * (it.f_bsize as u64) < share);
        directory("cache", dir)
            .warn_if(
                // A node that runs has taken its share already.
                is_short && !is_running,
                format!(
                    "unless the node's file is there already, {} do not fit: lower --cache-disk",
                    ByteSize(share)
                ),
            )
            .warn_if(
                system.is_some_and(|it| it.f_type as u64 == TMPFS_MAGIC),
                "this is memory: give it to --memory, and put --cache-dirs on a drive",
            )
            .warn_if(
                disk.dirs[..index].iter().any(|other| device(other) == device(dir)),
                "another of --cache-dirs is on the same file system: give one directory for each drive",
            )
    })
}

/// The node makes a directory if need be, so the nearest one that exists decides.
fn nearest(path: &Path) -> &Path {
    path.ancestors().find(|path| path.exists() || path.is_symlink()).unwrap_or(Path::new("."))
}

fn directory(check: &'static str, path: &Path) -> Finding {
    let existing = nearest(path);
    let usable = access(existing, Access::WRITE_OK).and_then(|()| statfs(existing.join(".")));
    match usable {
        Ok(it) => Finding::new(
            check,
            format!("{}, {} free", path.display(), ByteSize(it.f_bavail * it.f_bsize as u64)),
        )
        .warn_if(
            check == "data" && it.f_type as u64 == TMPFS_MAGIC,
            "this is memory, so saved weights would not outlast a reboot: put --data-dir on a disk",
        ),
        Err(error) => Finding::new(check, format!("cannot write to {}: {error}", existing.display()))
            .fail_if(
                true,
                format!("make {} a directory of the node's user, or choose another", path.display()),
            ),
    }
}

/// The leading numbers of a version such as `6.1.0-18-amd64`.
pub(super) fn numbers(version: &str) -> Vec<u32> {
    version.split(['.', '-']).map_while(|part| part.parse().ok()).collect()
}

fn meminfo_bytes(meminfo: &str, name: &str) -> Option<u64> {
    let line = meminfo.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?;
    line.split_whitespace().next()?.parse::<u64>().ok().map(|kib| kib << 10)
}

/// The lowest limit on this process's control group and those above it.
fn cgroup_limit() -> Option<u64> {
    let groups = read_to_string("/proc/self/cgroup").ok()?;
    let group = Path::new("/sys/fs/cgroup").join(groups.lines().find_map(|line| line.strip_prefix("0::/"))?);
    group.ancestors().filter_map(|dir| read_to_string(dir.join("memory.max")).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::super::Verdict::{Failure, Ok, Warning};
    use super::*;

    #[test]
    fn a_lock_is_found_that_the_kernel_does_not_list() {
        let lock = tempfile::NamedTempFile::new().unwrap();
        assert!(!is_locked(lock.path(), ""));

        lock.as_file().lock().unwrap();

        assert!(is_locked(lock.path(), ""));
    }

    #[test]
    fn the_socket_s_group_must_be_one_of_the_user_s() {
        let verdict = |group| foreign_group(group, &[Gid::from_raw(7)]).map(|it| it.verdict);

        assert_eq!([None, Some(7), Some(8)].map(verdict), [None, None, Some(Failure)]);
    }

    #[test]
    fn huge_pages_need_a_new_kernel_or_a_setting() {
        let verdict = |release, setting| huge_pages(release, setting).verdict;

        assert_eq!(verdict("6.12.3-amd64", Some("always [never] deny")), Ok);
        assert_eq!(verdict("6.12.3-amd64", Some("always never [deny]")), Warning);
        assert_eq!(verdict("5.15.0", Some("always [never] deny")), Warning);
        assert_eq!(verdict("5.15.0", Some("always [within_size] never")), Ok);
        assert_eq!(verdict("6.1.0", None), Warning);
    }

    #[test]
    fn each_directory_of_the_cache_needs_a_drive_of_its_own_with_enough_space() {
        let fixes = |capacity_bytes, dirs: &[&str], is_running| {
            let dirs = dirs.iter().map(|dir| Path::new(env!("CARGO_MANIFEST_DIR")).join(dir)).collect();
            let disk = CacheDisk {
                capacity_bytes,
                dirs,
                bytes_per_s: None,
                key_file: None,
                write_budget_bytes_per_s: None,
            };
            String::from_iter(drives(&disk, is_running).filter_map(|finding| finding.fix))
        };

        assert!(fixes(u64::MAX, &["a"], false).contains("do not fit"));
        assert!(!fixes(u64::MAX, &["a"], true).contains("do not fit"));
        assert!(!fixes(1, &["a"], false).contains("do not fit"));
        assert_ne!(fixes(1, &["a", "b"], false), fixes(1, &["a"], false));
    }

    #[test]
    fn the_arena_must_fit_what_is_free_and_what_the_container_allows() {
        let meminfo = "MemTotal: 1000 kB\nMemAvailable: 100 kB\nSwapTotal: 4 kB";
        let verdict = |kib: u64, limit, is_running| memory(kib << 10, meminfo, limit, is_running).verdict;

        assert_eq!([50, 95, 500].map(|kib| verdict(kib, None, false)), [Ok, Warning, Failure]);
        assert_eq!(verdict(500, None, true), Ok);
        assert_eq!(verdict(50, Some(40 << 10), false), Failure);
        assert_eq!(swap(meminfo).verdict, Warning);
        assert_eq!([1024, 65_536].map(|limit| descriptors(limit, 400).verdict), [Warning, Ok]);
    }
}
