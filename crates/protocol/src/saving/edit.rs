//! The changes that a model's record allows.
//!
//! Every edit is idempotent, so a caller that cannot tell whether its write landed applies the edit again to the
//! record as it then stands, until nothing is left to write.

use tensorkeel_core::weights::{Model, ModelName, Moment, Upload, UploadState, VersionName};
use tensorkeel_core::{Error, Result};

/// The most versions and aliases that one model has at a time. It keeps the record under etcd's request limit.
pub const MAX_MODEL_NAMES: usize = 4000;
/// How many deleted versions one write archives. Release 0.1.0 has left thousands, and etcd allows 128 operations.
const MAX_ARCHIVED: usize = 64;
/// What loads get when they name no version.
const DEFAULT_ALIAS: &str = "latest";

/// One atomic change to a model.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Edit {
    /// Declares the intent to save this open upload. An upload of the same contents is continued instead, and an
    /// open one of other contents is abandoned.
    Begin(Upload),
    /// Makes the upload visible, unless it was abandoned meanwhile.
    Commit(Upload),
    /// Gives up the upload, unless it was committed meanwhile.
    Abandon(Upload),
    /// Removes this upload, open or saved, unless an alias names it. The number is the cluster's era.
    Delete(Upload, u32),
    /// Points an alias at a saved version, or removes it.
    Alias {
        /// The alias.
        alias: VersionName,
        /// A version, or another alias, whose present version is taken.
        target: Option<VersionName>,
    },
}

/// What must be written, in one transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Edited {
    /// The model's next record.
    pub model: Model,
    /// The uploads whose holders must look again, each in its new state.
    pub uploads: Vec<Upload>,
}

impl Edit {
    /// Applies the edit to the record of the model `name`. `None` means that it is already in effect.
    pub fn apply(&self, name: &ModelName, before: &Model) -> Result<Option<Edited>> {
        let mut next = Edited { model: before.clone(), uploads: Vec::new() };
        let state_of = |upload: &Upload| {
            before.versions.get(&upload.version).filter(|held| held.id == upload.id).map(|held| held.state)
        };
        match self {
            Self::Begin(upload) => next.begin(upload)?,
            Self::Commit(upload) if state_of(upload) == Some(UploadState::Saved) => {}
            Self::Commit(upload) if state_of(upload).is_some() => next.set(upload, UploadState::Saved),
            Self::Commit(Upload { version, .. }) => {
                let what = format!("{name}@{version} was deleted or replaced while it was being published");
                return Err(Error::Conflict(what));
            }
            Self::Abandon(upload) if state_of(upload) == Some(UploadState::Open) => next.delete(upload)?,
            Self::Delete(upload, era) if state_of(upload).is_some() => {
                next.delete(upload)?;
                if state_of(upload) == Some(UploadState::Saved) {
                    let moment = Moment { era: *era, generation: before.generation + 1 };
                    next.model.deletions.insert(upload.version.clone(), moment);
                }
            }
            Self::Abandon(_) | Self::Delete(..) => {}
            Self::Alias { alias, target } => next.alias(name, alias, target.as_ref())?,
        }
        if next.model == *before {
            return Ok(None);
        }
        before.retired.keys().take(MAX_ARCHIVED).for_each(|version| next.model.archive(version));
        if names(&next.model) > MAX_MODEL_NAMES.max(names(before)) {
            return Err(Error::Full(format!(
                "{name} has {MAX_MODEL_NAMES} versions and aliases; delete some"
            )));
        }
        next.model.generation += 1;
        Ok(Some(next))
    }

    /// The name that it would add to `before`. The edit must also apply once that name's archived meaning is recalled.
    pub fn new_name(&self, before: &Model) -> Option<&VersionName> {
        let name = match self {
            Self::Begin(upload) => &upload.version,
            Self::Alias { alias, .. } => alias,
            Self::Commit(_) | Self::Abandon(_) | Self::Delete(..) => return None,
        };
        before.resolve(name).is_none().then_some(name)
    }

    /// What to write before telling a caller that the edit is in effect, when it was so in the first record read.
    ///
    /// An unconfirmed edit that would undo it may still be on its way, and lands unless the record has changed.
    pub fn fence(&self, before: &Model) -> Option<Edited> {
        let can_be_undone = matches!(self, Self::Commit(_) | Self::Alias { .. }) && before.generation > 0;
        let next = || Model { generation: before.generation + 1, ..before.clone() };
        can_be_undone.then(|| Edited { model: next(), uploads: Vec::new() })
    }
}

impl Edited {
    fn begin(&mut self, upload: &Upload) -> Result<()> {
        let Upload { model, version, manifest, .. } = upload;
        let conflict = |what| Err(Error::Conflict(format!("{model}@{version} {what}")));
        if self.model.aliases.contains_key(version) {
            return conflict("is an alias");
        }
        if self.model.retired.get(version).is_some_and(|retired| retired != manifest) {
            return conflict("had other contents before it was deleted; choose a new name");
        }
        match self.model.versions.get(version).cloned() {
            Some(held) if held.manifest == *manifest => return Ok(()),
            Some(held) if held.state == UploadState::Saved => return conflict("holds other contents"),
            Some(held) => self.delete(&held)?,
            None => {}
        }
        // Any engine may publish, and a version's name is spent for ever.
        if version.as_str() == DEFAULT_ALIAS {
            return conflict("is reserved for an alias; give the version another name");
        }
        self.set(upload, UploadState::Open);
        Ok(())
    }

    fn set(&mut self, upload: &Upload, state: UploadState) {
        if state == UploadState::Saved {
            self.model.retired.remove(&upload.version);
            self.model.saved_in.insert(upload.version.clone(), self.model.generation + 1);
        }
        let upload = Upload { state, ..upload.clone() };
        self.model.versions.insert(upload.version.clone(), upload.clone());
        self.uploads.push(upload);
    }

    fn delete(&mut self, Upload { model, version, .. }: &Upload) -> Result<()> {
        if let Some(alias) = self.model.aliases_of(version).next() {
            return Err(Error::Conflict(format!("{model}@{version} is the target of the alias {alias}")));
        }
        let held = self.model.versions.remove(version).expect("the caller found it");
        if held.state == UploadState::Saved {
            // Nodes answer from memory while etcd is away, which is right only if names never change meaning.
            self.model.retired.insert(version.clone(), held.manifest);
            self.model.saved_in.remove(version);
        }
        self.uploads.push(Upload { state: UploadState::Deleted, ..held });
        Ok(())
    }

    fn alias(&mut self, name: &ModelName, alias: &VersionName, target: Option<&VersionName>) -> Result<()> {
        if self.model.versions.contains_key(alias) || self.model.retired.contains_key(alias) {
            return Err(Error::Conflict(format!(
                "{name}@{alias} is or was a version, and cannot be an alias"
            )));
        }
        let find = |target| {
            self.model
                .resolve(target)
                .cloned()
                .ok_or_else(|| Error::Miss(format!("{name}@{target} is not saved")))
        };
        let (old, new) = (self.model.resolve(alias).cloned(), target.map(find).transpose()?);
        match &new {
            Some(new) => self.model.aliases.insert(alias.clone(), new.version.clone()),
            None => self.model.aliases.remove(alias),
        };
        self.uploads.extend(old.into_iter().chain(new));
        Ok(())
    }
}

fn names(model: &Model) -> usize {
    model.versions.len() + model.retired.len() + model.aliases.len()
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::weights::{Blob, UploadId};

    use super::*;

    fn upload(id: u64, version: &str, contents: &str) -> Upload {
        Upload {
            id: UploadId(id),
            model: "smol".parse().unwrap(),
            version: version.parse().unwrap(),
            manifest: Blob::of(contents.as_bytes()),
            shards: 1,
            bytes: 1,
            state: UploadState::Open,
        }
    }

    fn alias(alias: &str, target: Option<&str>) -> Edit {
        Edit::Alias { alias: alias.parse().unwrap(), target: target.map(|target| target.parse().unwrap()) }
    }

    /// Returns the uploads that were written, and checks that repeating the edit would write nothing.
    fn apply(model: &mut Model, edit: Edit) -> Result<Vec<(u64, UploadState)>> {
        let name = "smol".parse().unwrap();
        let Some(edited) = edit.apply(&name, model)? else { return Ok(Vec::new()) };
        assert_eq!(edited.model.generation, model.generation + 1);
        let before = std::mem::replace(model, edited.model);
        before.retirements().for_each(|(version, it)| model.recall(version.clone(), it));
        assert!(model.follows(&before));
        assert_eq!(edit.apply(&name, model), Ok(None));
        Ok(edited.uploads.iter().map(|upload| (upload.id.0, upload.state)).collect())
    }

    fn save(model: &mut Model, upload: &Upload) {
        apply(model, Edit::Begin(upload.clone())).unwrap();
        assert_eq!(model.resolve(&upload.version), None, "an open upload is invisible");
        apply(model, Edit::Commit(upload.clone())).unwrap();
    }

    #[test]
    fn a_name_keeps_its_contents_even_after_deletion() {
        let (mut model, first) = (Model::default(), upload(1, "1", "a"));
        save(&mut model, &first);
        assert_eq!(apply(&mut model, Edit::Begin(upload(2, "1", "a"))), Ok(vec![]));
        assert!(matches!(apply(&mut model, Edit::Begin(upload(2, "1", "b"))), Err(Error::Conflict(_))));

        assert_eq!(apply(&mut model, Edit::Delete(first.clone(), 7)), Ok(vec![(1, UploadState::Deleted)]));
        apply(&mut model, Edit::Begin(upload(2, "1", "a"))).unwrap();
        apply(&mut model, Edit::Abandon(upload(2, "1", "a"))).unwrap();
        assert!(matches!(apply(&mut model, Edit::Begin(upload(3, "1", "b"))), Err(Error::Conflict(_))));

        save(&mut model, &upload(4, "1", "a"));
        assert_eq!(
            apply(&mut model, Edit::Delete(first, 7)),
            Ok(vec![]),
            "a late delete misses a later upload"
        );
        let only_deletion = Moment { era: 7, generation: 3 };
        assert_eq!(model.deleted_at(&"1".parse().unwrap()), Some(only_deletion));
    }

    #[test]
    fn a_record_that_is_full_of_deleted_versions_takes_more_and_shrinks() {
        let retired = (0..MAX_MODEL_NAMES).map(|it| (format!("old-{it}").parse().unwrap(), Blob::of(b"")));
        let mut model = Model { generation: 1, retired: retired.collect(), ..Model::default() };

        for step in 0..2 * MAX_MODEL_NAMES as u64 {
            let upload = upload(step, &step.to_string(), "a");
            for edit in
                [Edit::Begin(upload.clone()), Edit::Commit(upload.clone()), Edit::Delete(upload.clone(), 0)]
            {
                model = edit.apply(&upload.model, &model).unwrap().unwrap().model;
            }
        }

        assert_eq!((names(&model), model.deletions.len()), (1, 1));
    }

    #[test]
    fn a_version_of_unknown_age_is_superseded_only_by_later_ones_and_a_repeat_makes_none_younger() {
        let (mut model, two) = (Model::default(), 2.try_into().unwrap());
        (1..=3).for_each(|id| save(&mut model, &upload(id, &id.to_string(), "a")));
        model.saved_in.clear();
        save(&mut model, &upload(9, "9", "a"));
        apply(&mut model, Edit::Begin(upload(4, "open", "a"))).unwrap();
        assert_eq!(model.superseded(two), []);

        (10..12).for_each(|id| save(&mut model, &upload(id, &id.to_string(), "a")));
        apply(&mut model, Edit::Commit(upload(1, "1", "a"))).unwrap();

        assert_eq!(model.superseded(two), ["1", "2", "3", "9"].map(|it| it.parse().unwrap()));
    }

    #[test]
    fn an_upload_is_either_committed_or_abandoned() {
        let (mut model, first, second) = (Model::default(), upload(1, "1", "a"), upload(2, "1", "b"));
        apply(&mut model, Edit::Begin(first.clone())).unwrap();

        let written = apply(&mut model, Edit::Begin(second.clone()));

        assert_eq!(written, Ok(vec![(1, UploadState::Deleted), (2, UploadState::Open)]));
        assert!(matches!(apply(&mut model, Edit::Commit(first)), Err(Error::Conflict(_))));
        apply(&mut model, Edit::Commit(second.clone())).unwrap();
        assert_eq!(apply(&mut model, Edit::Abandon(second)), Ok(vec![]));
    }

    #[test]
    fn an_alias_always_names_a_saved_version() {
        let (mut model, first) = (Model::default(), upload(1, "1", "a"));
        save(&mut model, &first);
        apply(&mut model, Edit::Begin(upload(2, "2", "b"))).unwrap();
        apply(&mut model, alias("latest", Some("1"))).unwrap();

        assert!(matches!(apply(&mut model, alias("latest", Some("2"))), Err(Error::Miss(_))));
        for edit in
            [Edit::Delete(first.clone(), 7), alias("2", Some("1")), Edit::Begin(upload(3, "latest", "c"))]
        {
            assert!(matches!(apply(&mut model, edit), Err(Error::Conflict(_))));
        }
        assert_eq!(model.resolve(&"latest".parse().unwrap()).unwrap().id, first.id);
        apply(&mut model, alias("latest", None)).unwrap();
        apply(&mut model, Edit::Delete(first, 7)).unwrap();
    }

    #[test]
    fn no_version_can_take_the_name_of_the_default_alias() {
        let refusal = apply(&mut Model::default(), Edit::Begin(upload(1, "latest", "a")));

        assert!(matches!(refusal, Err(Error::Conflict(_))));
    }
}
