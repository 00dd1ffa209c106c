//! The codes of CAP 1.2 that a rules file gives its documents.

use serde::{Deserialize, Serialize};

macro_rules! cap_codes {
    ($(#[$doc:meta])* $name:ident: $default:ident $(, $other:ident)*) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub enum $name {
            /// As CAP 1.2 defines it. The default.
            #[default]
            $default,
            $(#[doc = "As CAP 1.2 defines it."] $other),*
        }
    };
}

cap_codes! {
    /// Whether an alert is to be acted on.
    Status: Test, Actual, Exercise, Draft
}

cap_codes! {
    /// How soon to act.
    Urgency: Immediate, Expected, Future, Past, Unknown
}

cap_codes! {
    /// How bad an event is.
    Severity: Unknown, Extreme, Severe, Moderate, Minor
}

cap_codes! {
    /// How sure an event is.
    Certainty: Observed, Likely, Possible, Unlikely, Unknown
}
