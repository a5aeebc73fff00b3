//! Requests about the catalog of saved models. Publishing has a connection of its own.

use serde::{Deserialize, Serialize};

use crate::weights::{ModelName, Reference, VersionName};

/// What an operator can ask of the catalog.
///
/// An edit applies only to the `generation` of the model's record that it names, and otherwise answers the one to name.
/// The caller takes each step itself, so an edit that it has given up cannot undo a later one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModelsRequest {
    /// Answers every model.
    List,
    /// Answers the saved versions of which no member has a whole copy.
    Lost,
    /// Answers a saved version and its holders.
    Locate {
        /// Which model.
        model: ModelName,
        /// A version or an alias.
        version: VersionName,
    },
    /// Points an alias at a saved version, or removes it.
    Alias {
        /// Which model.
        model: ModelName,
        /// The alias.
        alias: VersionName,
        /// Its new target.
        target: Option<Reference>,
        /// Of the model's record.
        generation: Option<u64>,
    },
    /// Deletes a version or an open upload.
    Delete {
        /// Which model.
        model: ModelName,
        /// Its own name, not an alias.
        version: VersionName,
        /// Of the model's record.
        generation: Option<u64>,
    },
}
