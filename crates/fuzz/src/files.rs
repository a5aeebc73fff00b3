//! What is read from disks, from etcd and from shared memory.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use tensorkeel_catalog::{Backup, Watermark};
use tensorkeel_core::Digest;
use tensorkeel_core::engine::{Answer, Selection, Span};
use tensorkeel_core::weights::publish::Step;
use tensorkeel_core::weights::{Blob, BlobHasher, CHUNK_BYTES, ChunkHashes, Manifest};
use tensorkeel_memory::Mapping;
use tokio::runtime::{Builder, Runtime};

use crate::live::scratch;
use crate::script::decode;

const INDEX_BYTES: usize = 4096;

pub(crate) fn run(input: &[u8]) {
    let Some((pick, bytes)) = input.split_first() else { return };
    match pick % 10 {
        0 => manifest(bytes),
        1 => safetensors(bytes),
        2 => index(bytes),
        3 => tensorkeel_catalog::fuzzing::read_record(bytes),
        4 => backup(bytes),
        5 => watermark(bytes),
        6 => drop(serde_json::from_slice::<Vec<Selection>>(bytes)),
        7 => drop((decode::<Answer>(bytes), decode::<Step>(bytes))),
        8 => drop(postcard::take_from_bytes(bytes).map(|(blob, rest)| ChunkHashes::verified(blob, rest))),
        // This one is a thousand times slower than the others.
        _ if *pick == 9 => saved_blob(bytes),
        _ => {}
    }
}

fn manifest(bytes: &[u8]) {
    if let Ok(manifest) = Manifest::decode(bytes) {
        assert_eq!(Manifest::decode(&manifest.encode()).unwrap().bytes(), manifest.bytes());
    }
}

/// Both as a whole file, and as a header whose length is given truly.
fn safetensors(bytes: &[u8]) {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Builder::new_current_thread().build().unwrap());
    for file in [bytes.to_vec(), [&(bytes.len() as u64).to_le_bytes(), bytes, &[0; 16]].concat()] {
        let _ = RUNTIME.block_on(tensorkeel_client::check_safetensors(file.into()));
    }
}

/// Reads every byte of a block that an engine is given, so that a slice beyond the files would fault.
fn index(bytes: &[u8]) {
    static SHARED: LazyLock<(File, Mapping)> = LazyLock::new(|| {
        let file = File::from(memfd_create("index", MemfdFlags::ALLOW_SEALING).unwrap());
        file.set_len(INDEX_BYTES as u64).unwrap();
        fcntl_add_seals(&file, SealFlags::SHRINK).unwrap();
        let mapping = Mapping::on_demand(&file, &file).unwrap();
        (file, mapping)
    });
    let Ok(((span, position), contents)) = postcard::take_from_bytes::<(Span, u32)>(bytes) else { return };
    let mut contents = contents.to_vec();
    contents.resize(INDEX_BYTES, 0);
    SHARED.0.write_all_at(&contents, 0).unwrap();
    if let Ok(block) = SHARED.1.block(span, position) {
        std::hint::black_box((Digest::of(block.key), Digest::of(block.data)));
    }
}

/// Also under a true checksum, which no fuzzer would find.
fn backup(bytes: &[u8]) {
    let sealed = [b"tensorkeel catalog\n\x01\x00", &Digest::of(bytes).0[..], bytes].concat();
    let _ = [bytes, &sealed].map(|file| Backup::decode(file).map(|backup| backup.versions()));
}

fn watermark(bytes: &[u8]) {
    fs::create_dir_all(scratch()).unwrap();
    fs::write(scratch().join("watermark"), bytes).unwrap();
    let _ = Watermark::load(&scratch());
}

/// Damages a true file of two chunks, beside one of any name. Whatever is still read from it must be right.
fn saved_blob(bytes: &[u8]) {
    let Ok(((at, len, stray), damage)) = postcard::take_from_bytes::<(u32, Option<u32>, &str)>(bytes) else {
        return;
    };
    let (contents, mut hasher) = (vec![1; CHUNK_BYTES + 1], BlobHasher::default());
    hasher.update(&contents);
    let (hashes, placement_group) = (hasher.finish(), scratch().join("weights-1/0000000000000001-0"));
    let blob @ Blob { hash, .. } = hashes.blob();
    fs::create_dir_all(&placement_group).unwrap();
    let _ = File::create(placement_group.join(stray.replace('/', "")));
    let file = File::create(placement_group.join(format!("{hash}-{}", blob.len))).unwrap();
    file.write_all_at(&[&contents, hashes.as_bytes()].concat(), 0).unwrap();
    file.write_all_at(damage, at.into()).unwrap();
    len.into_iter().for_each(|len| file.set_len(len.into()).unwrap());

    let mut read = Vec::new();
    let outcome = tensorkeel_node::fuzzing::read_saved(&scratch(), blob, |chunk| {
        read.extend_from_slice(chunk);
        Ok(())
    });
    assert!(contents.starts_with(&read) && outcome.is_ok() == (read == contents));
    assert!(outcome.is_ok() || !damage.is_empty() || len.is_some(), "the layout on disk has changed");
    fs::remove_dir_all(placement_group).unwrap();
}
