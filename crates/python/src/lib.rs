//! `tensorkeel._native`: the Rust client behind the Python package in `python/tensorkeel`.
//!
//! A method checks its arguments and returns a [`call::Call`], which the package either waits for or
//! awaits, so the blocking and the `asyncio` interface share everything else. A new concern is a module
//! with its own `#[pymethods]` block on `Client` or `Cache`, and its lines in `_native.pyi`.

mod arena;
mod arguments;
mod batch;
mod blocks;
mod call;
mod client;
mod cluster;
mod dlpack;
mod errors;
mod keys;
mod memory;
mod models;
mod operator;
mod private_shard;
mod process;
mod session;
mod stream;
mod turn;
mod watch;
mod weights;

use pyo3::prelude::*;

#[pymodule(name = "_native", gil_used = true)]
fn native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    process::watch_for_forks();
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add_class::<batch::Batch>()?;
    module.add_function(wrap_pyfunction!(blocks::checked, module)?)?;
    module.add_function(wrap_pyfunction!(blocks::places, module)?)?;
    module.add_function(wrap_pyfunction!(client::connect, module)?)?;
    module.add_function(wrap_pyfunction!(client::draw_engine_name, module)?)?;
    module.add_function(wrap_pyfunction!(cluster::start_cluster, module)?)?;
    module.add_class::<arena::Arena>()?;
    module.add_class::<blocks::Block>()?;
    module.add_class::<blocks::Pin>()?;
    module.add_class::<call::Call>()?;
    module.add_class::<call::Wakeups>()?;
    module.add_class::<client::Cache>()?;
    module.add_class::<client::Client>()?;
    module.add_class::<cluster::Cluster>()?;
    module.add_class::<keys::Keys>()?;
    module.add_class::<memory::Memory>()?;
    module.add_class::<session::Session>()?;
    module.add_class::<stream::Stream>()?;
    module.add_class::<turn::Turn>()?;
    module.add_class::<watch::Watch>()?;
    module.add_class::<private_shard::PrivateShard>()?;
    module.add_class::<weights::Weights>()?;
    Ok(())
}
