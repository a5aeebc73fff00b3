//! Encrypts records with AES-256-GCM. Their names and lengths stay visible.
//!
//! An encrypted record's label is [`MAGIC`], a random salt, the contents' tag, and then the encrypted label with its own tag.
//! So contents keep their length, a record moves as it is, and plain and encrypted records share a file.
//! Each write has a key of its own, derived from the salt and the record's name, so no number of writes repeats a nonce.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fmt, fs, io};

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, Tag, UnboundKey};

use crate::{Buffer, Pool, Record, RecordId};

/// No plain label may begin with this.
const MAGIC: [u8; 8] = *b"\xff\xffaesgcm";
const SALT_BYTES: usize = 16;
const TAG_BYTES: usize = 16;
const LABEL: [u8; 12] = [0; _];
const CONTENTS: [u8; 12] = [1; _];
/// With a key's fingerprint, it names an empty file in each folder that has been used with that key.
const MARKER: &str = "key-";

/// The secret with which drives are encrypted.
#[derive(Clone)]
pub struct Key([u8; 32]);

/// What opens one encrypted record.
pub(crate) struct Opener<'a> {
    key: LessSafeKey,
    tag: Tag,
    label: &'a [u8],
}

impl Key {
    /// Reads a file of 64 hexadecimal digits. No error shows its contents.
    pub fn read(path: &Path) -> io::Result<Self> {
        if fs::metadata(path).is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o004 != 0) {
            let problem = "every user may read it: chmod o-r, or mount it with mode 0440";
            return Err(io::Error::other(format!("{}: {problem}", path.display())));
        }
        let text = fs::File::open(path).and_then(|file| io::read_to_string(io::Read::take(file, 1024)));
        let problem = |_| io::Error::other("a key is 64 hexadecimal digits, as from `openssl rand -hex 32`");
        let key = text.and_then(|text| blake3::Hash::from_hex(text.trim()).map_err(problem));
        key.map(|key| Self(key.into()))
            .map_err(|error| io::Error::other(format!("{}: {error}", path.display())))
    }

    /// The label and the contents that are stored for `record`.
    pub(crate) fn encrypt(&self, record: &Record, pool: &Pool) -> (Vec<u8>, Buffer) {
        let salt = rand::random();
        let (key, nonce) = (self.of_write(record.id, &salt), Nonce::assume_unique_for_key);
        let (mut contents, mut at) = (pool.take(record.parts.iter().map(|it| it.len() as u64).sum()), 0);
        for part in record.parts {
            contents[at..][..part.len()].copy_from_slice(part);
            at += part.len();
        }
        let mut label = record.label.to_vec();
        key.seal_in_place_append_tag(nonce(LABEL), Aad::empty(), &mut label).expect("it is short enough");
        let tag = key.seal_in_place_separate_tag(nonce(CONTENTS), Aad::empty(), &mut contents);
        ([&MAGIC[..], &salt, tag.expect("they are short enough").as_ref(), &label].concat(), contents)
    }

    fn of_write(&self, id: RecordId, salt: &[u8; SALT_BYTES]) -> LessSafeKey {
        let key = blake3::keyed_hash(&self.0, &[&salt[..], &id.chunk.0.0, &[id.fragment]].concat());
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("it has the length"))
    }

    fn marker(&self) -> String {
        format!("{MARKER}{}", blake3::keyed_hash(&self.0, b"fingerprint"))
    }

    /// Notes that `folder` needs this key from now on.
    pub(crate) fn mark(&self, folder: &Path) -> io::Result<()> {
        fs::File::create(folder.join(self.marker()))?.sync_all()?;
        fs::File::open(folder)?.sync_all()
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key")
    }
}

impl<'a> Opener<'a> {
    /// `None` if the record with this stored `label` is plain.
    pub(crate) fn of(key: Option<&Key>, id: RecordId, label: &'a [u8]) -> io::Result<Option<Self>> {
        let open = |rest: &'a [u8]| {
            let (salt, rest) = rest.split_first_chunk()?;
            let (tag, label) = rest.split_first_chunk::<TAG_BYTES>()?;
            Some(Self { key: key?.of_write(id, salt), tag: Tag::from(*tag), label })
        };
        label.strip_prefix(&MAGIC).map(|rest| open(rest).ok_or_else(wrong_key)).transpose()
    }

    pub(crate) fn label(&self) -> io::Result<Vec<u8>> {
        let mut label = self.label.to_vec();
        let plain = self.key.open_in_place(Nonce::assume_unique_for_key(LABEL), Aad::empty(), &mut label);
        plain.map(|it| it.to_vec()).map_err(|_| wrong_key())
    }

    /// Returns whether `contents` were authentic.
    pub(crate) fn decrypt(&self, contents: &mut [u8]) -> bool {
        let nonce = Nonce::assume_unique_for_key(CONTENTS);
        self.key.open_in_place_separate_tag(nonce, Aad::empty(), self.tag, contents, 0..).is_ok()
    }

    /// Decrypts the start of the contents, and checks nothing. GCM adds a key stream, so encrypting again removes that.
    pub(crate) fn decrypt_unchecked(&self, start: &mut [u8]) {
        _ = self.key.seal_in_place_separate_tag(Nonce::assume_unique_for_key(CONTENTS), Aad::empty(), start);
    }
}

/// Fails if `folder` has been used with a key, and that is not `key`. It changes nothing.
pub(crate) fn check_key(folder: &Path, key: Option<&Key>) -> io::Result<()> {
    let mut names = fs::read_dir(folder)
        .into_iter()
        .flatten()
        .map_while(Result::ok)
        .flat_map(|it| it.file_name().into_string());
    match names.any(|name| name.starts_with(MARKER) && Some(name) != key.map(Key::marker)) {
        true => Err(wrong_key()),
        false => Ok(()),
    }
}

fn wrong_key() -> io::Error {
    let problem = "the cache is encrypted, and its key is missing or wrong. Nothing was erased: \
                   give the right --cache-key-file, or delete this folder";
    io::Error::new(io::ErrorKind::InvalidData, problem)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_everybody_may_read_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "a".repeat(64)).unwrap();

        let is_accepted = |mode| {
            fs::set_permissions(&file, fs::Permissions::from_mode(mode)).unwrap();
            Key::read(file.path()).is_ok()
        };

        assert_eq!([0o400, 0o440, 0o644].map(is_accepted), [true, true, false]);
    }
}
