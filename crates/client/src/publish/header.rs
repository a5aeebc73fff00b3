//! Refuses a safetensors file that no engine could load, from its header alone.

use safetensors::tensor::Metadata;
use tensorkeel_core::{Error, Result};

use super::source::Entry;

pub(super) const SUFFIX: &str = ".safetensors";
const LENGTH_BYTES: u64 = 8;
/// The format's own limit.
const MAX_HEADER_BYTES: u64 = 100_000_000;

/// Checks that the tensors have known types and fill the file exactly. Files of other kinds pass.
pub(super) async fn check(entry: &Entry) -> Result<()> {
    if !entry.name.as_str().ends_with(SUFFIX) {
        return Ok(());
    }
    let malformed = |why: String| Error::Invalid(format!("{} is not a safetensors file: {why}", entry.name));
    let rest = entry.len.checked_sub(LENGTH_BYTES).ok_or_else(|| malformed("it is too short".into()))?;
    let length = entry.clone().read(0..LENGTH_BYTES).await?;
    let length = u64::from_le_bytes(length[..].try_into().expect("a read is exact"));
    if !(1..=rest.min(MAX_HEADER_BYTES)).contains(&length) {
        return Err(malformed(format!("its header claims {length} bytes")));
    }
    let header = entry.clone().read(LENGTH_BYTES..LENGTH_BYTES + length).await?;
    let parsed = super::blocking(move || serde_json::from_slice::<Metadata>(&header)).await;
    match parsed.map_err(|error| malformed(format!("its header is wrong: {error}")))?.data_len() as u64 {
        described if described == rest - length => Ok(()),
        described => {
            Err(malformed(format!("its header describes {described} bytes, but {} follow", rest - length)))
        }
    }
}

/// Checks `file` as a publish would.
#[cfg(feature = "fuzzing")]
pub async fn check_safetensors(file: bytes::Bytes) -> Result<()> {
    check(
        &super::Source::Buffers(vec![(format!("w{SUFFIX}"), file)]).list(std::time::Duration::ZERO).await?[0],
    )
    .await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Source;

    async fn check_file(header: &str, claimed: u64, data_bytes: usize) -> Result<()> {
        let bytes = [&claimed.to_le_bytes(), header.as_bytes(), &vec![0; data_bytes]].concat();
        check(
            &Source::Buffers(vec![("w.safetensors".into(), bytes.into())])
                .list(std::time::Duration::ZERO)
                .await?[0],
        )
        .await
    }

    #[tokio::test]
    async fn only_a_header_that_fits_its_file_passes() {
        let good = r#"{"w":{"dtype":"F32","shape":[2,2],"data_offsets":[0,16]}}"#;
        assert_eq!(check_file(good, good.len() as u64, 16).await, Ok(()));

        for data_bytes in [15, 17] {
            assert!(check_file(good, good.len() as u64, data_bytes).await.is_err());
        }
        for claimed in [0, 3, 1000, u64::MAX] {
            assert!(check_file(good, claimed, 16).await.is_err());
        }
        for bad in [good.replace("F32", "F33"), good.replace("[2,2]", "[2,3]"), good.replace("[0,", "[4,")] {
            assert!(check_file(&bad, bad.len() as u64, 16).await.is_err());
        }
    }
}
