//! AES-128-GCM, from the library that is faster on this processor.
//!
//! aws-lc uses vector AES only with AVX-512, and ring only without. Either is then about twice as fast as the other.
//! ring works only in place, which costs it a copy in the first cache.

use std::io;

use ::ring::aead as ring;
use aws_lc_rs::aead as aws;

use crate::handshake::invalid_data;

pub(super) const TAG_BYTES: usize = 16;

pub(super) type Nonce = [u8; aws::NONCE_LEN];

/// One key. No nonce may be used twice with it.
pub(super) enum Cipher {
    Aws(aws::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

impl Cipher {
    pub(super) fn new(key: &[u8]) -> io::Result<Self> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
            return Self::of_ring(key);
        }
        Self::of_aws(key)
    }

    fn of_aws(key: &[u8]) -> io::Result<Self> {
        let key = aws::UnboundKey::new(&aws::AES_128_GCM, key).map_err(invalid_data)?;
        Ok(Self::Aws(aws::LessSafeKey::new(key)))
    }

    #[cfg_attr(not(any(test, target_arch = "x86_64")), expect(dead_code, reason = "it is faster only there"))]
    fn of_ring(key: &[u8]) -> io::Result<Self> {
        let key =
            ring::UnboundKey::new(&ring::AES_128_GCM, key).map_err(|it| invalid_data(it.to_string()))?;
        Ok(Self::Ring(ring::LessSafeKey::new(key).into()))
    }

    /// Fills `body` with `clear` and one `last` byte, both sealed, and their tag.
    pub(super) fn seal(
        &self,
        nonce: Nonce,
        header: &[u8],
        clear: &[u8],
        last: u8,
        body: &mut [u8],
    ) -> Option<()> {
        let (sealed, end) = body.split_at_mut(clear.len());
        match self {
            Self::Aws(key) => {
                let nonce = aws::Nonce::assume_unique_for_key(nonce);
                key.seal_out_of_place_scatter(nonce, aws::Aad::from(header), clear, sealed, &[last], end).ok()
            }
            Self::Ring(key) => {
                sealed.copy_from_slice(clear);
                end[0] = last;
                let (sealed, end) = body.split_at_mut(clear.len() + 1);
                let nonce = ring::Nonce::assume_unique_for_key(nonce);
                let tag = key.seal_in_place_separate_tag(nonce, ring::Aad::from(header), sealed).ok()?;
                end.copy_from_slice(tag.as_ref());
                Some(())
            }
        }
    }

    /// Opens `sealed` into a `place` of its length, or else where it is. `None` if it is not authentic.
    pub(super) fn open<'a>(
        &self,
        nonce: Nonce,
        header: &[u8],
        (sealed, tag): (&'a mut [u8], &[u8]),
        place: Option<&'a mut [u8]>,
    ) -> Option<&'a mut [u8]> {
        match self {
            Self::Aws(key) => {
                let (nonce, header) = (aws::Nonce::assume_unique_for_key(nonce), aws::Aad::from(header));
                match place {
                    Some(place) => {
                        key.open_separate_gather(nonce, header, sealed, tag, place).map(|()| place)
                    }
                    None => key.open_in_place_separate_tag(nonce, header, tag, sealed),
                }
                .ok()
            }
            Self::Ring(key) => {
                let (nonce, header) = (ring::Nonce::assume_unique_for_key(nonce), ring::Aad::from(header));
                let place = match place {
                    Some(place) => {
                        place.copy_from_slice(sealed);
                        place
                    }
                    None => sealed,
                };
                key.open_in_place_separate_tag(nonce, header, tag.try_into().ok()?, place, 0..).ok()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_libraries_seal_alike_and_open_only_what_is_unaltered() {
        let ciphers = [Cipher::of_aws(&[7; 16]).unwrap(), Cipher::of_ring(&[7; 16]).unwrap()];
        for len in [0, 1, 100, 16 << 10] {
            let text = Vec::from_iter((0..=len).map(|at| at as u8));
            let [body, other] = ciphers.each_ref().map(|cipher| {
                let mut body = vec![0; text.len() + TAG_BYTES];
                cipher.seal([1; _], b"header", &text[..len], text[len], &mut body).unwrap();
                body
            });
            assert!(body == other);

            for (cipher, has_place) in ciphers.iter().flat_map(|it| [(it, false), (it, true)]) {
                let open = |header: &[u8], flipped: Option<usize>| {
                    let (mut body, mut place) = (body.clone(), vec![0; text.len()]);
                    flipped.into_iter().for_each(|at| body[at] ^= 1);
                    let (sealed, tag) = body.split_at_mut(text.len());
                    let place = has_place.then_some(&mut place[..]);
                    cipher.open([1; _], header, (sealed, tag), place).map(|it| it.to_vec())
                };
                assert!(open(b"header", None).unwrap() == text);
                assert_eq!(
                    [open(b"other", None), open(b"header", Some(0)), open(b"header", Some(len + 1))],
                    [None, None, None]
                );
            }
        }
    }
}
