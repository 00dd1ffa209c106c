//! Showing which gaps came before a span. Nodes and clients do so alike.

use tidewatch_proof::{Dated, TimeProof, TimeSpan};

/// The proofs by which [`TimeSpan::rules_out`] can pass over gaps among these entries: one for each era at most.
pub async fn prove_early_gaps<E, F>(
    span: &TimeSpan,
    entries: &[Dated],
    prove: impl Fn(u64) -> F,
) -> Result<Vec<TimeProof>, E>
where
    F: Future<Output = Result<TimeProof, E>>,
{
    let gaps = Vec::from_iter(entries.iter().filter(|dated| span.may_rule_out(dated)).cloned());
    let (mut rest, mut proofs) = (&gaps[..], Vec::new());
    while let Some(era) = rest.first().map(|gap| gap.time.era()) {
        let (mut unsearched, mut last);
        ((unsearched, rest), last) = (rest.split_at(rest.partition_point(|gap| gap.time.era() == era)), None);
        while let Some(gap) = unsearched.get(unsearched.len() / 2) {
            let proof = prove(gap.index).await?;
            if span.rules_out(gap, std::slice::from_ref(&proof)) {
                (unsearched, last) = (&unsearched[unsearched.len() / 2 + 1..], Some(proof));
            } else {
                unsearched = &unsearched[..unsearched.len() / 2];
            }
        }
        proofs.extend(last);
    }
    Ok(proofs)
}
