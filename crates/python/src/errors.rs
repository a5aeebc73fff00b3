//! Rust's errors as the exceptions of `tensorkeel.errors`.

use pyo3::exceptions::PyValueError;
use pyo3::{PyErr, PyResult};

/// The exception classes.
pub(crate) mod raised {
    pyo3::import_exception!(tensorkeel.errors, Error);
    pyo3::import_exception!(tensorkeel.errors, Miss);
    pyo3::import_exception!(tensorkeel.errors, Moved);
    pyo3::import_exception!(tensorkeel.errors, Unavailable);
    pyo3::import_exception!(tensorkeel.errors, Shed);
    pyo3::import_exception!(tensorkeel.errors, Full);
    pyo3::import_exception!(tensorkeel.errors, Unconfirmed);
    pyo3::import_exception!(tensorkeel.errors, Conflict);
    pyo3::import_exception!(tensorkeel.errors, Denied);
}

/// An error that has an exception.
pub(crate) trait Raise: Send + 'static {
    fn raise(self) -> PyErr;
}

impl Raise for tensorkeel_core::Error {
    fn raise(self) -> PyErr {
        let is_shed = self.is_shed();
        match self {
            Self::Unavailable(text) if is_shed => raised::Shed::new_err(text),
            Self::Miss(text) => raised::Miss::new_err(text),
            Self::Moved(text) => raised::Moved::new_err(text),
            Self::Unavailable(text) => raised::Unavailable::new_err(text),
            Self::Full(text) => raised::Full::new_err(text),
            Self::Unconfirmed(text) => raised::Unconfirmed::new_err(text),
            Self::Conflict(text) => raised::Conflict::new_err(text),
            Self::Denied(text) => raised::Denied::new_err(text),
            Self::Invalid(text) => PyValueError::new_err(text),
        }
    }
}

impl Raise for PyErr {
    fn raise(self) -> PyErr {
        self
    }
}

/// Lets `?` raise.
pub(crate) trait OrRaise<T> {
    fn or_raise(self) -> PyResult<T>;
}

impl<T, E: Raise> OrRaise<T> for Result<T, E> {
    fn or_raise(self) -> PyResult<T> {
        self.map_err(Raise::raise)
    }
}
