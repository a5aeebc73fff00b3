//! One node's figures in Prometheus's text format. No label holds a session's name, so the series are few.

use std::fmt::{self, Display};

use tensorkeel_core::PROTOCOL_VERSION;
use tensorkeel_core::inspect::{Histogram, ReplicaView};

use crate::history::unix_ms;
use crate::inspect::{Counts, Figures, Kind};

pub(super) const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Unless it `names_tenants`, their figures are added to those without a tenant.
#[rustfmt::skip]
pub(super) fn render(figures: &Figures, names_tenants: bool) -> String {
    let Figures { status, counts, timings, replicas, .. } = figures;
    let (mut out, rdma) = (Exposition::default(), status.rdma.clone().unwrap_or_default());
    let build = format!("version=\"{}\",protocol=\"{PROTOCOL_VERSION}\"", env!("CARGO_PKG_VERSION"));
    out.family("build_info", "The release and its wire protocol.", [(build, 1)]);
    for (name, value, help) in [
        ("ready", u64::from(status.ready), "Whether every slot has an owner, this node's shards have their groups, and its peers accept it."),
        ("draining", u64::from(figures.draining), "Whether this node is being emptied."),
        ("degraded", u64::from(figures.degraded), "Whether its peers have found this node far slower than the rest."),
        ("certificate_expiry_timestamp_seconds", figures.certificate_expiry.map_or(0, unix_ms) / 1000, "When the first of the certificates in use expires, or 0 without one."),
        ("revoked_certificates", figures.revoked_certificates as u64, "Certificates on the list of revocations in use."),
        ("members", figures.members as u64, "Members of the cluster, running or not."),
        ("memory_capacity_bytes", status.capacity_bytes, "The size of the arena."),
        ("memory_used_bytes", status.used_bytes, "How much of the arena is taken. A full cache is normal."),
        ("blocks", status.blocks, "Blocks in the arena."),
        ("chunks", status.chunks, "Chunks of blocks in the arena."),
        ("heap_bytes", status.heap_bytes, "Allocated and not freed, apart from the arena. It should follow the chunks."),
        ("pins", status.pins, "Views that engines hold."),
        ("home_sessions", status.home_sessions, "Sessions whose home is here."),
        ("home_chains", status.home_chains, "Chains of blocks that were put, and whose home is here."),
        ("indexed_keys", status.indexed_keys, "Keys for which its part of the key index has a hint."),
        ("waiting_reservations", status.waiting_reservations, "Reservations that are waiting for memory."),
        ("spare_sessions", status.spare_sessions, "Other sessions with a copy here."),
        ("directory_shards", figures.shards as u64, "Shards of the directory in the whole cluster."),
        ("directory_owned_shards", status.owned_shards, "Shards owned."),
        ("directory_exposed_shards", figures.exposed_shards as u64, "Shards owned that lack a backup."),
        ("directory_entries", status.directory_entries, "Sessions and keys in the shards owned."),
        ("directory_log_entries", status.log_entries, "Entries in the logs of the shards owned."),
        ("directory_requests_total", status.directory_requests, "Requests served as an owner."),
        ("takeovers_total", status.takeovers, "Shards taken over from an owner that had not planned it."),
        ("weights_saved_shards", status.saved_shards, "Weight shards of which this disk is a holder."),
        ("weights_unsettled_shards", status.unsettled_shards, "Saved weight shards that are short of a copy."),
        ("weights_lost_versions", figures.lost_versions, "Saved versions with a shard that no member has. A few nodes count them for the cluster, as of their last scrape."),
        ("weights_unreachable_versions", figures.unreachable_versions, "Saved versions that are not lost, with a shard that no running node shows. The same nodes count them."),
        ("metadata_requests_total", status.metadata_requests, "Requests sent to etcd, repeats included."),
        ("metadata_failures_total", figures.metadata_failures, "Transactions that etcd did not answer, or whose answer was refused."),
        ("sent_bytes_total", status.sent_bytes, "Bytes sent to peers."),
        ("sent_messages_total", status.sent_messages, "Control messages sent to peers."),
        ("connections_total", timings.connections, "Connections to peers that it has tried to make."),
        ("rdma_sent_bytes_total", rdma.sent_bytes, "The part of those that went by RDMA."),
        ("rdma_received_bytes_total", rdma.received_bytes, "Bytes received by RDMA."),
        ("rdma_fallbacks_total", rdma.fallbacks, "Payloads that were begun by RDMA and finished over TCP."),
        ("rdma_ports", rdma.ports.len() as u64, "RDMA ports that were active when it last looked."),
        ("rdma_tcp_peers", rdma.tcp_peers.len() as u64, "Peers with which payloads last went over TCP, although this node has RDMA."),
        ("fetched_bytes_total", status.fetched_bytes, "Cache payload received from peers."),
        ("capacity_surveys_total", status.capacity_surveys, "Times that it was short of memory and asked other nodes for theirs."),
        ("lost_key_blocks_total", figures.lost_key_blocks, "Blocks sought by keys, from one on that the directory lists and no holder could give."),
        ("evicted_bytes_total", status.evicted_bytes, "Payload dropped to make room."),
        ("disk_capacity_bytes", status.disk.capacity_bytes, "The space on its drives for the cache."),
        ("disk_used_bytes", status.disk.used_bytes, "How much of that is taken. A full cache is normal."),
        ("disk_erasing_bytes", status.disk.erasing_bytes, "What was freed and has yet to be erased."),
        ("disk_fragments", status.disk.fragments, "Fragments of chunks on its drives, whoever wrote them."),
        ("disk_chunks_lacking_parity", status.disk.chunks_lacking_parity, "About how many of their chunks have less parity than their groups give. Each holder counts them."),
        ("disk_queued_bytes", status.disk.queued_bytes, "Payload that was appended here and has yet to be written."),
        ("disk_failed_drives", status.disk.failed_drives.into(), "Drives that take no writes."),
        ("disk_slow_drives", status.disk.slow_drives.into(), "Drives that were slow recently."),
        ("disk_written_bytes_total", status.disk_written_bytes, "Bytes written to its drives for the cache. This is their wear."),
        ("disk_read_bytes_total", status.disk_read_bytes, "Bytes read from them."),
        ("disk_restored_bytes_total", status.disk.restored_bytes, "Payload that came back into its memory from any host's drives."),
        ("disk_merged_bytes_total", status.disk.merged_bytes, "Payload that it has written again, to merge small chunks."),
        ("disk_unwritten_bytes_total", status.disk.unwritten_bytes, "Payload that was appended here and left out, for the budget's sake or because drives were behind or failing."),
        ("disk_errors_total", status.disk.errors, "Operations on its drives that failed, and fragments that were rotten."),
        ("spans_dropped_total", figures.dropped_spans, "Spans that no collector has taken."),
        ("damaged_chunks_total", status.damaged_chunks, "Chunks, and stretches of weights, that were found rotten in memory."),
    ] {
        out.family(name, help, [(String::new(), value)]);
    }
    for (name, blocks, help) in [
        ("session_blocks_total", counts.session_blocks, "Blocks of sessions that engines asked for."),
        ("key_blocks_total", counts.key_blocks, "Blocks that engines asked for by their keys."),
    ] {
        let outcomes = [("found", blocks.found), ("missed", blocks.missed), ("shed", blocks.shed)];
        out.family(name, help, outcomes.map(|(outcome, count)| (label("outcome", outcome), count)));
    }
    let hits = match names_tenants {
        true => Vec::from_iter(figures.hits.iter().map(|(namespace, it)| (namespace.without_tenant(), it))),
        false => Vec::from_iter(figures.hits_of_all_tenants.iter().map(|(cache, it)| (cache.as_str(), it))),
    };
    let hits = Vec::from_iter(hits.into_iter().map(|(cache, it)| {
        ([label("model", &it.model), label("tenant", &it.tenant), label("cache", cache)].join(","), it)
    }));
    let tiers = hits.iter().flat_map(|(labels, it)| {
        ["local", "peer", "disk"].map(|tier| format!("{labels},{}", label("tier", tier))).into_iter().zip(it.blocks)
    });
    out.family("hit_blocks_total", "Blocks that engines got, by where they came from, for the 256 namespaces that were last read.", tiers);
    out.family("saved_tokens_total", "The tokens in those of them that engines have loaded, and did not have themselves, where an adapter's namespace says how many a block has.", hits.iter().map(|(labels, it)| (labels.clone(), it.tokens)));
    let errors = Counts::ERRORS.iter().map(|error| label("error", error)).zip(counts.errors);
    out.family("call_errors_total", "Calls of engines that failed.", errors);
    let labels = |replica: &ReplicaView| format!("{},{}", label("model", &replica.model), label("version", &replica.version));
    out.family("weights_wanted_bytes", "Weights that are in use or declared.", replicas.iter().map(|it| (labels(it), it.total_bytes)));
    out.family("weights_loaded_bytes", "How much of them is in memory.", replicas.iter().map(|it| (labels(it), it.loaded_bytes)));
    out.family("messages_total", "Control messages sent to peers, by kind.", timings.sent_messages.iter().map(|(kind, count)| (label("kind", kind), *count)));
    out.family("call_wait_seconds_total", "How long engines' calls have waited, by what for.", timings.waited_us.iter().map(|(cause, us)| (label("cause", cause.name()), *us as f64 / 1e6)));
    out.histograms("control_lag_seconds", "How late the control thread was for its timer.", 2, [(String::new(), &timings.control_lag)]);
    let calls = Kind::NAMES.iter().map(|call| label("call", call)).zip(&counts.calls);
    out.histograms("call_seconds", "How long the node took over engines' calls.", 2, calls);
    let turns = [(String::new(), &counts.turn_waits)];
    out.histograms("turn_wait_seconds", "How long the node took over each turn: a session's open, resolves and append, or else a search by keys.", 1, turns);
    out.0
}

#[derive(Default)]
struct Exposition(String);

impl Exposition {
    /// A counter if its name says so, and otherwise a gauge.
    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, impl Display)>) {
        self.describe(name, help, if name.ends_with("_total") { "counter" } else { "gauge" });
        samples.into_iter().for_each(|(labels, value)| self.sample(name, "", &labels, value));
    }

    /// Shows every `step`th bucket.
    fn histograms<'a>(
        &mut self,
        name: &str,
        help: &str,
        step: usize,
        histograms: impl IntoIterator<Item = (String, &'a Histogram)>,
    ) {
        self.describe(name, help, "histogram");
        for (labels, Histogram { buckets, sum_us }) in histograms {
            let below =
                |bound: &dyn Display| format!("{labels},le=\"{bound}\"").trim_start_matches(',').to_owned();
            for bucket in (step - 1..buckets.len() - 1).step_by(step) {
                let bound = Histogram::bound(bucket).as_micros() as f64 / 1e6;
                self.sample(name, "_bucket", &below(&bound), buckets[..=bucket].iter().sum::<u64>());
            }
            self.sample(name, "_bucket", &below(&"+Inf"), buckets.iter().sum::<u64>());
            self.sample(name, "_sum", &labels, *sum_us as f64 / 1e6);
            self.sample(name, "_count", &labels, buckets.iter().sum::<u64>());
        }
    }

    fn describe(&mut self, name: &str, help: &str, kind: &str) {
        self.0 += &format!("# HELP tensorkeel_{name} {help}\n# TYPE tensorkeel_{name} {kind}\n");
    }

    fn sample(&mut self, name: &str, suffix: &str, labels: &str, value: impl Display) {
        self.0 += &match labels {
            "" => format!("tensorkeel_{name}{suffix} {value}\n"),
            _ => format!("tensorkeel_{name}{suffix}{{{labels}}} {value}\n"),
        };
    }
}

fn label(name: &str, value: impl fmt::Display) -> String {
    let value = value.to_string().replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
    format!("{name}=\"{value}\"")
}
