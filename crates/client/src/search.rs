//! Sends a search by keys. A long one leaves out the keys that the node has from earlier searches.

use std::sync::Arc;

use tensorkeel_core::engine::{LongSearch, Request, Response, Search};
use tensorkeel_core::{KeyList, RUN_KEYS, Result};

use crate::connection::{Connection, Effect};
use crate::{Blocks, Client};

/// Fewer keys than this cost the node too little to be worth its memory.
const LONG_KEYS: usize = 8192;

/// A search that has not been sent.
#[derive(Debug)]
pub(crate) struct UnsentSearch {
    /// Its query has no keys.
    pub(crate) search: Search,
    pub(crate) keys: KeyList,
}

impl UnsentSearch {
    pub(crate) async fn view(self, client: &Client) -> Result<Blocks> {
        let (namespace, deadline) = (self.search.query().namespace.clone(), client.deadline());
        let (connection, response) = self.send(client).await?;
        client.blocks(connection, &namespace, response, deadline).await
    }

    pub(crate) async fn send(self, client: &Client) -> Result<(Arc<Connection>, Response)> {
        let (Self { search, keys }, part, deadline) = (self, client.part, client.deadline());
        let (connection, is_alone) = (client.connection(deadline).await?, client.counts_alone());
        let call = |request| connection.call(request, Effect::Reads, deadline);
        let response = if keys.len() < LONG_KEYS {
            call(search.by(part.stored_keys(&keys)?.into(), part, is_alone)).await?
        } else {
            let mut runs = Vec::from_iter(keys.run_digests(None));
            loop {
                let rest = keys.slice(runs.len() * RUN_KEYS..keys.len());
                let long = LongSearch { part, is_alone, search: search.clone(), runs: runs.clone(), rest };
                match call(Request::LongSearch(Box::new(long))).await? {
                    Response::KnownRuns(known) if (known as usize) < runs.len() => {
                        runs.truncate(known as usize)
                    }
                    response => break response,
                }
            }
        };
        Ok((connection, response))
    }
}
