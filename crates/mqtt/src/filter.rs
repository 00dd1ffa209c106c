//! Topic filters. The library matches no name that starts with `$`, and knows no shared subscriptions.

/// Whether a subscription to `filter` brings the messages of the topic `name`.
pub fn matches(name: &str, filter: &str) -> bool {
    [filter, unshared(filter)]
        .iter()
        .any(|filter| rumqttc::mqttbytes::matches(&format!("/{name}"), &format!("/{filter}")))
}

/// The filter without the prefix that shares its messages among subscribers.
pub fn unshared(filter: &str) -> &str {
    let shared = filter.strip_prefix("$share/").and_then(|rest| Some(rest.split_once('/')?.1));
    // Some brokers take these for a shared and an exclusive subscription, and others for part of the name.
    shared.or(filter.strip_prefix("$queue/")).or(filter.strip_prefix("$exclusive/")).unwrap_or(filter)
}

/// Whether it is well formed. A broker hangs up on one that is not.
pub fn is_filter(filter: &str) -> bool {
    let shared = filter.strip_prefix("$share").filter(|rest| rest.is_empty() || rest.starts_with('/'));
    let is_shared_well = shared.is_none_or(|rest| {
        let parts = rest.get(1..).and_then(|rest| rest.split_once('/'));
        parts
            .is_some_and(|(group, rest)| !group.is_empty() && !group.contains(['+', '#']) && !rest.is_empty())
    });
    rumqttc::mqttbytes::valid_filter(filter) && !filter.contains(char::is_control) && is_shared_well
}
