//! One holder at a real host's counts. The slices that it times are done under the lock that the control thread takes.
//!
//!     FRAGMENTS=10000000 cargo test --release -p tensorkeel-protocol --lib -- --ignored --nocapture full_size

use rustix::time::{ClockId, clock_gettime};

use super::*;

const CHUNKS_A_RECORD: u32 = 100;

/// That of this thread, so other work on the machine counts little.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// How long each slice of one job has taken.
#[derive(Default)]
struct Slices(Vec<Duration>);

impl Slices {
    fn time<T>(&mut self, slice: impl FnOnce() -> T) -> T {
        let (began, outcome) = (processor_time(), slice());
        self.0.push(processor_time() - began);
        outcome
    }

    fn print(mut self, job: &str) {
        self.0.sort_unstable();
        let (count, total) = (self.0.len(), self.0.iter().sum::<Duration>());
        let [median, most, longest] = [count / 2, count * 999 / 1000, count - 1].map(|at| self.0[at]);
        println!(
            "{job}: {count} slices, {total:.1?} in all; median {median:.1?}, 99.9% {most:.1?}, longest {longest:.1?}"
        );
    }

    /// Repeats `slice` for as long as it asks for that.
    fn of(job: &str, mut slice: impl FnMut() -> bool) {
        let mut slices = Self::default();
        while slices.time(&mut slice) {}
        slices.print(job);
    }
}

#[test]
#[ignore = "it is a benchmark, and takes 250 B for each fragment"]
fn a_holder_of_full_size() {
    let fragments: u32 = std::env::var("FRAGMENTS").map_or(10_000_000, |it| it.parse().unwrap());
    let mut world = World::new();
    let mut found = Vec::from_iter((0..fragments).map(|number| (chunk(number), number)));
    found.sort_unstable();
    let (example, now) = (stored(0), Time(Duration::from_secs(1000)));
    let label = |(chunk, number): (_, u32)| {
        let (id, position) = (FragmentId { chunk, ..example.id }, number % CHUNKS_A_RECORD);
        (Stored { id, position, ..example.clone() }, key((number / CHUNKS_A_RECORD).into()), Age::default())
    };
    let began = processor_time();
    world.holder.found(world.now, found.into_iter().map(label));
    println!("{fragments} fragments are found in {:.1?}, before the holder serves", processor_time() - began);
    for record in 0..fragments / CHUNKS_A_RECORD {
        let chunks = Vec::from_iter((0..CHUNKS_A_RECORD).map(|at| record * CHUNKS_A_RECORD + at));
        let used = Time(Duration::from_micros(record.into()));
        world.records.insert(record.into(), Record { chunks, is_pinned: false, used });
    }
    world.now = now;

    let (mut round, mut answers) = (world.begin(), Slices::default());
    for shard in 0..SHARDS {
        let listings = world.listings(shard).unwrap();
        answers.time(|| world.hear(&mut round, shard, Some(&listings)));
    }
    answers.print("each owner's answers, with both sides' work; then readers hit");
    let World { holder, .. } = &mut world;
    let some = |first: u32| Vec::from_iter((first..first + 1024).map(|it| chunk(it % fragments)));
    let mut searches = Slices::default();
    for chunks in (0..200).map(|at| some(at * 4096)) {
        assert_eq!(searches.time(|| holder.holdings(&chunks)).fragments.len(), chunks.len());
    }
    searches.print("searches for 1,024 chunks");
    Slices::of("applying the marks", || round.sweep(now, holder));

    let mut claims = Slices::default();
    for (at, chunks) in (0..200).map(|at| (at, some(fragments / 2 + at * 4096))) {
        claims.time(|| (holder.claim(now, &chunks, Claim::of(key(at.into()))), holder.holdings(&chunks)));
    }
    claims.print("claims of 1,024 chunks");
    let mut witnesses = Witnesses::default();
    Slices::of("gathering a repair's records", || witnesses.gather(holder));
    let mut witnesses = witnesses.in_order().take(10_000);
    Slices::of("walking 10,000 of them", || witnesses.next().map(|it| holder.kept_for(&it)).is_some());
    let mut eviction = Eviction::default();
    for _ in 0..3 {
        eviction.begin(u64::from(fragments) * BYTES / 64, holder);
        Slices::of("evicting a 64th", || (eviction.slice(holder), holder.take_released()).0);
    }
    assert!(holder.fragment_count() <= (fragments - 3 * (fragments / 64)) as usize);
}
