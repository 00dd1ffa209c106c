//! What a duty officer says, and what all of them have said.

mod draft;
mod naming;
mod sign;
mod view;
pub(super) mod words;

use std::sync::Arc;

use anyhow::Context;
use tidewatch_client::{Reader, Statements};
use tidewatch_proof::{Act, Book, LogTime, Proposal, Roster};

use super::connect::{Connect, block_on};

/// Put what people decide in the log: rules, maintenance, acknowledgements, a gate's movements, notes and corrections
///
/// Each statement is signed with an officer's own key, from `tidewatch keygen officer`. Rules and corrections take effect once
/// a second officer has approved them.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    #[command(flatten)]
    View(view::View),
    #[command(flatten)]
    Say(draft::Draft),
}

/// All that the officers have said, as a command has read it.
struct Minutes {
    roster: Arc<Roster>,
    book: Book,
    acts: Vec<Act>,
    /// The index after the mark that it is read up to, and that mark's time.
    end: u64,
    now: LogTime,
    is_current: bool,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        block_on(async {
            match self.action {
                Action::View(view) => view.run().await,
                Action::Say(draft) => draft.run().await,
            }
        })
    }
}

impl Minutes {
    async fn read(connect: &Connect) -> anyhow::Result<Self> {
        let reader = connect.reader(connect.roster()?, None)?.asking_those_that_answer().await;
        super::roster::ask_around(&reader).await?;
        let statements = reader.statements().await.context("cannot read the officers' statements")?;
        Ok(Self::of(&reader, &statements))
    }

    fn of(reader: &Reader, statements: &Statements) -> Self {
        let (roster, Statements { as_of, is_current, .. }) = (reader.roster(), statements);
        let (book, acts) = statements.read(&roster, u64::MAX);
        let now = as_of.entry.mark().map(|mark| mark.time).unwrap_or_default();
        Self { roster, book, acts, end: as_of.index + 1, now, is_current: *is_current }
    }

    fn waiting(&self) -> impl Iterator<Item = &Proposal> {
        self.book.proposals(&self.roster, self.end, self.now)
    }

    fn proposal(&self, index: u64) -> anyhow::Result<&Proposal> {
        self.waiting().find(|it| it.index == index).with_context(|| {
            format!(
                "no proposal {index} is waiting: see `tidewatch officer status`. One ends when it is approved or withdrawn, after 7 \
                 days, with its officer's key, or when other rules come into force"
            )
        })
    }
}
