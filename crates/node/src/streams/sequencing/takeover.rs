//! Makes this node a partition's sequencer: fences the last one, carries out a resumption that is due, and restores the
//! sequencer's state from the stored decisions.
//!
//! Invariant: a head's revision never falls, and passes that of a resumption only in the write that carries it out.

use firstlight_model::Failure;
use firstlight_model::stream::{Decision, Head, PAGE_DECISIONS, Position};
use firstlight_protocol::Sequencer;
use firstlight_storage::meta::Version;
use futures::FutureExt;
use futures::future::try_join_all;

use super::partition::OwnedPartition;

const PAGES_AT_ONCE: usize = 32;

/// The partition's sequencer, and the version of the head that it has stored.
pub(super) fn take_over(owned: &OwnedPartition) -> Result<(Sequencer, Version), Failure> {
    let OwnedPartition { stream, partition, .. } = owned;
    let store = |head: &Head, version| owned.wait(stream.store_head(*partition, version, head, None));
    let (mut head, mut version) = owned.wait(read_head(owned))?;
    owned.wait(owned.node.cluster_clock.catch_up_with(head.caught_up).map(Ok))?;
    if stream.must_resume(&head) {
        version = Some(store(&head, version)?);
        resume(owned, &mut head)?;
    }
    (head.revision, head.partitions) = (stream.revision(), stream.partitions());
    let mut version = store(&head, version)?;
    let sequencer = match recall(owned, &head) {
        // Without those keys, a batch that is sent again could count twice.
        Err(Failure::Permanent(why)) => {
            let why = format!(
                "{why}. The stream has stopped: its table can still be queried, and gets all that is in the log. \
                 `firstlight stream resume` goes on without the keys of earlier batches"
            );
            tracing::error!(stream = stream.name(), partition, why, "the partition has stopped");
            head.halted.get_or_insert(why);
            version = store(&head, Some(version))?;
            Sequencer::resume(stream.rules(), head, [].iter())
        }
        sequencer => sequencer?,
    };
    Ok((sequencer, version))
}

/// The partition's head with this node as its sequencer, if it may take over.
async fn read_head(owned: &OwnedPartition) -> Result<(Head, Option<Version>), Failure> {
    let OwnedPartition { node, stream, partition, .. } = owned;
    let (head, version) = match stream.head(*partition).await? {
        Some((head, version)) => (head, Some(version)),
        None => (stream.first_head(*partition, node.membership.id()).await?, None),
    };
    stream.check_knows(head.revision)?;
    // The sequencer that found new partitions may have died before it added them.
    if head.partitions > stream.partitions() {
        return node.streams.grow(stream, &head).await.and(Err(has_grown(head.partitions)));
    }
    if head.sequencer != node.membership.id() && node.membership.members().ids_of_all_builds().contains(&head.sequencer)
    {
        // The other node may be a standby that took over because this one cannot reach the log. Do not fence it unless
        // the log answers.
        stream.log(*partition).bounds().await?;
    }
    Ok((Head { sequencer: node.membership.id(), ..head }, version))
}

/// Why a sequencer gives way to one that has the stream's next revision.
pub(super) fn has_grown(partitions: u32) -> Failure {
    Failure::Transient(format!("the stream's topic has grown to {partitions} partitions"))
}

fn resume(owned: &OwnedPartition, head: &mut Head) -> Result<(), Failure> {
    let OwnedPartition { node, stream, partition, .. } = owned;
    let Some(mut decision) = stream.resumption(*partition, head, owned.wait(node.cluster_clock.now())?)? else {
        return Ok(());
    };
    if let Some(loss) = &mut decision.loss {
        match recall(owned, head) {
            Err(Failure::Permanent(_)) => {
                head.keys_from = head.page.first().map_or(head.position.seq, |first| first.from.seq);
                loss.is_break = true;
                loss.what += ". A batch from before it stopped may count twice if it is sent again";
            }
            recalled => _ = recalled?,
        }
        tracing::warn!(stream = stream.name(), what = loss.what, "the partition is resumed");
    }
    head.resume(decision);
    Ok(())
}

/// A sequencer at `head` that knows the idempotency keys of the earlier pages. An hour's pages may not fit in memory.
fn recall(owned: &OwnedPartition, head: &Head) -> Result<Sequencer, Failure> {
    let last_page = head.page.first().map_or(0, |first| first.from.seq / PAGE_DECISIONS);
    let numbers = Vec::from_iter(head.keys_from / PAGE_DECISIONS..last_page);
    let read = |numbers: &[u64]| {
        owned.wait(try_join_all(numbers.iter().map(|&page| owned.stream.page(owned.partition, page))))
    };
    let mut outcome = Ok(());
    let pages = numbers.chunks(PAGES_AT_ONCE).map(read).map_while(|it| it.map_err(|why| outcome = Err(why)).ok());
    let sequencer = Sequencer::resume_from_pages(owned.stream.rules(), head.clone(), pages.flatten());
    outcome.map(|()| sequencer)
}

/// The last decision that has any record, and then the first of the empty ones that follow it, if their pages are kept.
/// Each is stretched to the head, over offsets that held only aborted messages and markers.
pub(super) async fn ranges_to_compare(owned: &OwnedPartition, head: &Head) -> Result<Vec<Decision>, Failure> {
    let split = |page: &[Decision]| {
        let (before, empty) = page.split_at(page.partition_point(|it| it.from.counts != head.position.counts));
        (before.last().cloned(), empty.first().cloned())
    };
    let (mut last, mut first_empty) = split(&head.page);
    let earlier_pages = head.page.first().filter(|_| last.is_none()).map_or(0, |first| first.from.seq / PAGE_DECISIONS);
    let (mut low, mut high) = (head.unbroken_from / PAGE_DECISIONS, earlier_pages);
    while low < high {
        let middle = low.midpoint(high);
        match owned.stream.page(owned.partition, middle).await.map(|page| split(&page)) {
            Ok((None, empty)) => (first_empty, high) = (empty, middle),
            Ok((found, empty)) => (last, first_empty, low) = (found, empty.or(first_empty), middle + 1),
            Err(Failure::Permanent(_)) => low = middle + 1,
            Err(failure) => return Err(failure),
        }
    }
    let stretch = |it: Decision| Decision { to: Position { offset: head.position.offset, ..it.to }, ..it };
    // What was lost before a resumption has been accepted.
    let is_current = |it: &Decision| head.resumption.as_ref().is_none_or(|resumption| it.from.seq >= resumption.to.seq);
    Ok(last.into_iter().chain(first_empty).filter(is_current).map(stretch).collect())
}
