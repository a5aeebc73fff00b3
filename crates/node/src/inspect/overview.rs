//! Gathers the whole cluster: every member's vitals, the coordinator's view of the load, and the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, stream};
use tensorkeel_core::engine::{ModelsRequest, PolicyRequest, PolicyResponse, Response};
use tensorkeel_core::inspect::{HotSession, MemberView, Overview, SavedVersion};
use tensorkeel_core::weights::{Located, Model, ModelName, PlacementGroup, VersionName};
use tensorkeel_core::{Error, Name, NodeId};
use tensorkeel_memory::LockedVersions;
use tensorkeel_protocol::directory::Topology;
use tokio::time::{Instant, timeout};

use super::{Answer, Inspector, Question, TIMEOUT, newest, shard_view};
use crate::history::unix_ms;

const HOT_SESSIONS: usize = 12;
const EVENTS_OF_EACH_KIND: usize = 12;
/// While no model changes, holders are read again only after this long for each version, to spare etcd.
const CATALOG_REST: Duration = Duration::from_millis(100);
const CONCURRENT_LOOKUPS: usize = 16;

/// The last reading of the catalog.
pub(super) struct CatalogReading {
    models: BTreeMap<ModelName, Model>,
    versions: Rc<[Version]>,
    good_until: Instant,
}

/// A version that has been saved.
struct Version {
    located: Located,
    aliases: Vec<VersionName>,
    is_lost: bool,
}

impl Inspector {
    pub(super) async fn overview(&self) -> Overview {
        let mut members: Vec<_> = self.admin.directory.machine().topology().members().cloned().collect();
        // By length first, so that host-2 comes before host-10.
        members.sort_by_key(|member| (member.name.as_str().len(), member.name.clone()));
        let ids: Vec<_> = members.iter().map(|member| member.id).collect();
        let (answers, hot_sessions, decisions, catalog) = tokio::join!(
            self.ask(&ids, Question::Vitals),
            self.hot_sessions(),
            self.decisions(),
            self.read_catalog()
        );

        let mut events: Vec<_> = decisions.take(EVENTS_OF_EACH_KIND).collect();
        let (mut answering, mut serving) = (BTreeSet::new(), Vec::new());
        let view = |(member, answer): (tensorkeel_core::Member, _)| MemberView {
            vitals: match answer {
                Some(Answer::Vitals(vitals, theirs, has_working_disk, locked)) => {
                    serving.push((member.name.clone(), LockedVersions(locked)));
                    events.extend(theirs);
                    answering.extend(has_working_disk.then_some(member.id));
                    Some(*vitals)
                }
                _ => None,
            },
            name: member.name,
            host: member.host,
            incarnation: member.id.incarnation.0,
            draining: member.draining,
        };
        let members = members.into_iter().zip(answers).map(view).collect();
        let directory = self.admin.directory.machine();
        let topology = directory.topology();
        let saved = |version: &Version| saved_version(version, topology, &answering, &serving);
        Overview {
            node: self.name.clone(),
            unix_ms: unix_ms(SystemTime::now()),
            members,
            shards: topology.shards().map(|config| shard_view(config, topology)).collect(),
            hot_sessions,
            events: newest(events, EVENTS_OF_EACH_KIND),
            versions: catalog.map(|versions| versions.iter().map(saved).collect()),
        }
    }

    async fn hot_sessions(&self) -> Vec<HotSession> {
        let observed = self.policies.serve(PolicyRequest::Observe, Instant::now() + TIMEOUT).await;
        let Ok(PolicyResponse::Load(load)) = observed else { return Vec::new() };
        let mut sessions: Vec<_> =
            load.nodes.iter().flat_map(|node| node.sessions.iter().map(|load| (&node.name, load))).collect();
        sessions.sort_unstable_by(|a, b| b.1.turns_per_s.total_cmp(&a.1.turns_per_s));
        let hot = sessions.into_iter().take(HOT_SESSIONS).map(|(home, load)| HotSession {
            session: load.session.clone(),
            home: home.clone(),
            turns_per_s: load.turns_per_s,
            bytes: load.bytes,
        });
        hot.collect()
    }

    async fn read_catalog(&self) -> Option<Rc<[Version]>> {
        let saves = &self.admin.saves;
        let listed = saves.serve(ModelsRequest::List, Instant::now() + TIMEOUT).await;
        let Ok(Response::Models(models)) = listed else { return None };
        if let Some(last) = self.catalog.borrow().as_ref().filter(|last| last.models == models)
            && Instant::now() < last.good_until
        {
            return Some(last.versions.clone());
        }
        let lost = &timeout(2 * TIMEOUT, saves.lost()).await.ok()?.ok()?;
        let all =
            models.iter().flat_map(|(name, model)| model.versions.keys().map(move |it| (name, model, it)));
        let mut lookups = stream::iter(all)
            .map(|(name, model, version)| async move {
                let located = saves.locate(name, version, Instant::now() + TIMEOUT).await?;
                let is_lost = lost.contains(&located.upload);
                Ok(Version { located, aliases: model.aliases_of(version).cloned().collect(), is_lost })
            })
            .buffered(CONCURRENT_LOOKUPS);
        let mut versions = Vec::new();
        while let Some(lookup) = lookups.next().await {
            match lookup {
                Ok(version) => versions.push(version),
                // It is still being published, or has just been deleted.
                Err(Error::Miss(_)) => {}
                Err(_) => return None,
            }
        }
        drop(lookups);
        let good_until = Instant::now() + CATALOG_REST * versions.len() as u32;
        let versions: Rc<[_]> = versions.into();
        self.catalog.replace(Some(CatalogReading { models, versions: versions.clone(), good_until }));
        Some(versions)
    }
}

fn saved_version(
    Version { located, aliases, is_lost }: &Version,
    topology: &Topology,
    answering: &BTreeSet<NodeId>,
    serving: &[(Name, LockedVersions)],
) -> SavedVersion {
    let copies = |placement_group: &PlacementGroup| {
        let counted = placement_group.holders.iter().filter(|holder| answering.contains(holder));
        let hosts = counted.filter_map(|holder| Some(&topology.member(holder.key)?.host));
        hosts.collect::<BTreeSet<_>>().len() as u32
    };
    let holders = located.holders().into_iter().filter_map(|key| topology.member(key));
    let users = serving.iter().filter(|(_, it)| it.contains(&located.upload.model, &located.upload.version));
    SavedVersion {
        used_on: users.map(|(node, _)| node.clone()).collect(),
        model: located.upload.model.clone(),
        version: located.upload.version.clone(),
        aliases: aliases.to_vec(),
        bytes: located.upload.bytes,
        shards: located.upload.shards,
        holders: holders.map(|member| member.name.to_string()).collect(),
        copies: located.placement_groups.iter().map(copies).min().unwrap_or(0),
        wanted_copies: tensorkeel_core::Member::saved_copies_of(topology.members()).into(),
        lost: *is_lost,
    }
}
