//! Frames: a little-endian `u32` length, then that many bytes of a `postcard` message.

use serde::{Deserialize, Serialize};

/// The size of the length that starts a frame.
pub const HEADER_BYTES: usize = 4;

/// Why a stream cannot be read any further. Close it.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The length exceeds what this kind of stream allows.
    #[error("a frame of {len} bytes exceeds the limit of {limit}")]
    TooLong {
        /// The announced length.
        len: usize,
        /// The limit.
        limit: usize,
    },
    /// The body is not the expected message.
    #[error("malformed frame: {0}")]
    Malformed(#[from] postcard::Error),
    /// The body goes on after its message.
    #[error("malformed frame: {0} bytes follow the message")]
    Trailing(usize),
    /// The stream ended inside a frame.
    #[error("truncated frame: the stream ended inside it")]
    Truncated,
}

/// Appends `message` to `out` as one frame.
pub fn encode(message: &impl Serialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    postcard::to_io(message, &mut *out).expect("messages are serialisable");
    let len = u32::try_from(out.len() - start - HEADER_BYTES).expect("a frame is under 4 GiB");
    out[start..start + HEADER_BYTES].copy_from_slice(&len.to_le_bytes());
}

/// The body of the frame that starts `buffer`, or `None` until all of it has arrived.
///
/// The frame occupies [`HEADER_BYTES`] more than its body.
pub fn peek(buffer: &[u8], limit: usize) -> Result<Option<&[u8]>, FrameError> {
    let Some((header, rest)) = buffer.split_first_chunk() else { return Ok(None) };
    Ok(rest.get(..body_len(*header, limit)?))
}

/// The length that `header` announces, if it is at most `limit`.
pub fn body_len(header: [u8; HEADER_BYTES], limit: usize) -> Result<usize, FrameError> {
    match u32::from_le_bytes(header) as usize {
        len if len > limit => Err(FrameError::TooLong { len, limit }),
        len => Ok(len),
    }
}

/// Decodes a frame's body.
pub fn decode<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, FrameError> {
    match postcard::take_from_bytes(body)? {
        (message, []) => Ok(message),
        (_, rest) => Err(FrameError::Trailing(rest.len())),
    }
}

/// Decodes only the first field of a frame's body.
pub fn first<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, FrameError> {
    Ok(postcard::take_from_bytes(body)?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_appears_only_when_whole() {
        let mut wire = Vec::new();
        encode(&("hello", 7u32), &mut wire);
        assert!((0..wire.len()).all(|len| peek(&wire[..len], 100).unwrap().is_none()));
        assert_eq!(decode::<(&str, u32)>(peek(&wire, 100).unwrap().unwrap()).unwrap(), ("hello", 7));
    }

    #[test]
    fn an_oversized_frame_is_refused_from_its_header() {
        assert!(matches!(peek(&[0xff; 4], 100), Err(FrameError::TooLong { .. })));
    }
}
