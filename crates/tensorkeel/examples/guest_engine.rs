//! Stands in for an engine in the emulated guests of `make test-rdma`, which have no Python.

use anyhow::{Result, bail, ensure};
use tensorkeel_client::{Client, Key};

const USAGE: &str =
    "usage: guest_engine SOCKET (turn SESSION NEW_BLOCKS BLOCK_BYTES | weights MODEL VERSION)";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [socket, command @ ..] = &Vec::from_iter(args.iter().map(String::as_str))[..] else { bail!(USAGE) };
    let client = Client::connect(socket).await?.with_timeout(std::time::Duration::from_secs(60));
    match command {
        ["turn", session, new_blocks, len] => turn(&client, session, new_blocks.parse()?, len.parse()?).await,
        ["weights", model, version] => {
            let shards = client.weights(model, version).await?.shards().await?;
            Ok(shards.iter().try_for_each(|shard| shard.verify())?)
        }
        _ => bail!(USAGE),
    }
}

/// Resolves the session, checks every byte of what it gets, appends, and prints how many blocks it got and missed.
async fn turn(client: &Client, name: &str, new_blocks: u32, len: usize) -> Result<()> {
    let session = client.cache("guests")?.open(name).await?;
    let view = session.resolve().await?;
    for (position, block) in (0..).zip(view.iter()) {
        ensure!(block.data() == contents(name, position, len), "block {position} has the wrong bytes");
    }
    for position in session.len()..session.len() + new_blocks {
        let key = Key::new(&position.to_le_bytes())?;
        session.append(vec![(key, contents(name, position, len).into())]).await?;
    }
    println!("{}", serde_json::json!({ "found": view.len(), "missed": view.missed() }));
    Ok(())
}

/// No two words are alike, within a block or between blocks.
fn contents(session: &str, position: u32, len: usize) -> Vec<u8> {
    let seed =
        session.bytes().fold(u64::from(position), |seed, byte| seed.wrapping_mul(1021) ^ u64::from(byte));
    let mut bytes = vec![0; len];
    for (index, word) in (0..).zip(bytes.as_chunks_mut().0) {
        *word = (seed << 32 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes();
    }
    bytes
}
