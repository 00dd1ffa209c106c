//! The prototype's switches, read once from the environment. Times are in units of `Timers::unit`, from a round's start.

use std::sync::OnceLock;

pub struct Knobs {
    /// How many nodes win a round, on average.
    pub winners: f64,
    /// When a node may first echo.
    pub window: f64,
    /// When it stops waiting for the vertices of the best anchor.
    pub patience: f64,
    /// When it echoes every winner's cut that it can complete.
    pub stuck: f64,
    /// Whether two anchors void their ticket.
    pub void_twins: bool,
    /// Whether the ticket is left out of a cut's digest, so that like cuts share their echoes.
    pub merge: bool,
    /// How long a winner must have held a vertex to name it.
    pub age: f64,
    /// The random peers that a node tells of each vertex that it completes.
    pub tell: usize,
    /// The relays to which a holder feeds each shard of a vertex that many lack.
    pub feed: f64,
    /// Whether a holder that saw the vertex pushed never feeds it.
    pub trust_push: bool,
    /// A node forwards an anchor only while it knows fewer better ones.
    pub forward: usize,
    /// When gateways offer, and when winners write.
    pub offer: f64,
    pub write: f64,
    /// The best winners that share the offers, and how many of them get a reading at its first try.
    pub lanes: usize,
    pub copies: usize,
    /// The rounds for which a vertex that is held but not ordered counts as carrying its readings.
    pub carry: u64,
    /// Whether slow seals lengthen the retries of votes, as they do today.
    pub strain: bool,
    /// Whether the unit is the median of what recent winners said, and not the node's own.
    pub shared: bool,
    /// A fixed unit, if not zero.
    pub unit_ms: f64,
    /// How long a node must have held an anchor's vertices to echo no worse anchor.
    pub ripe: f64,
    /// A winner names a vertex of any age if this share of its shards came by push.
    pub proven: f64,
    /// If not zero, a cut names only vertices that this share of the valley has signed for, and its echo needs
    /// their certificates and not their bodies.
    pub holders: f64,
    /// The most winners that get a reading in one round, and the most bytes in a vertex.
    pub copies_max: usize,
    pub room: usize,
    /// The random peers that a node shows its best anchor to, a hop before its window closes.
    pub wave: usize,
    /// Whether a node that was away shortens the window of a round that others have begun.
    pub backdate: bool,
    /// If not zero, the shortcut is open after a full cut that is sealed, and in one round of so many.
    pub shortcut: u64,
    /// While it is open: when a node that lacks a vertex turns to the anchors, and when all others do.
    pub fast_window: f64,
    pub fallback: f64,
    /// The best winners whose vertices it waits for.
    pub fast_lanes: usize,
    /// Whether the shortcut is of three standing authors, and not of the last winners.
    pub seats: bool,
}

pub fn number(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |text| text.parse().expect("a number"))
}

pub fn get() -> &'static Knobs {
    static KNOBS: OnceLock<Knobs> = OnceLock::new();
    KNOBS.get_or_init(|| Knobs {
        winners: number("WINNERS", 12.0),
        window: number("WINDOW", 2.5),
        patience: number("PATIENCE", number("WINDOW", 2.5)),
        stuck: number("STUCK", 99.0),
        void_twins: number("VOID", 1.0) > 0.0,
        merge: number("MERGE", 1.0) > 0.0,
        age: number("AGE", 0.0),
        tell: number("TELL", 0.0) as usize,
        feed: number("FEED", 0.0),
        trust_push: number("TRUST_PUSH", 0.0) > 0.0,
        forward: number("FORWARD", 99.0) as usize,
        offer: number("OFFER", 1.25),
        write: number("WRITE", 2.1),
        lanes: number("LANES", 6.0) as usize,
        copies: number("COPIES", 1.0) as usize,
        carry: number("CARRY", 1.0) as u64,
        shared: number("SHARED", 1.0) > 0.0,
        unit_ms: number("UNIT_MS", 45.0),
        ripe: number("RIPE", 0.0),
        proven: number("PROVEN", 9.0),
        holders: number("HOLDERS", 0.55),
        copies_max: number("COPIES_MAX", 2.0) as usize,
        room: number("ROOM", 25600.0) as usize,
        wave: number("WAVE", 8.0) as usize,
        shortcut: number("SHORTCUT", 0.0) as u64,
        fast_window: number("FAST_WINDOW", 4.0),
        fallback: number("FALLBACK", 6.0),
        backdate: number("BACKDATE", 1.0) > 0.0,
        fast_lanes: number("FAST_LANES", 4.0) as usize,
        seats: number("SEATS", 0.0) > 0.0,
        strain: number("STRAIN", 1.0) > 0.0,
    })
}
