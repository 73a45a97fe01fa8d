//! Which destinations an administrator's entry allows.
//!
//! Invariant: a URL is compared, stored and requested only in the one form that the parser gives it. Whatever a server
//! might read as another path than the one that was compared is refused.

use firstlight_model::Failure;
use firstlight_model::sink::Destination;
use url::Url;

const URL_BYTES_MAX: usize = 2048;
const TOPIC_BYTES_MAX: usize = 249;

/// The topics of streams' logs, and Kafka's own, start with these.
const RESERVED_TOPICS: [&str; 2] = ["firstlight.", "__"];

/// The one form of a destination. Only an entry that `allows_others` may name many topics.
pub fn normalized(destination: &Destination, allows_others: bool) -> Result<Destination, Failure> {
    let refusal = |why: &str| Err(Failure::Permanent(why.to_owned()));
    match destination {
        Destination::Topic(topic) => {
            let name = topic.strip_suffix('*').filter(|_| allows_others).unwrap_or(topic);
            if !(1..=TOPIC_BYTES_MAX).contains(&topic.len()) || !consists_of(name, "._-") {
                return refusal("a topic's name has letters, digits, dots, underscores and hyphens");
            }
            if RESERVED_TOPICS.iter().any(|reserved| name.starts_with(reserved)) {
                return refusal("topics that start with firstlight. or __ are not for sinks; choose another");
            }
            Ok(destination.clone())
        }
        Destination::Webhook(text) => match Url::parse(text) {
            Ok(url) if url.as_str().len() > URL_BYTES_MAX => refusal("a webhook's URL has at most 2,048 bytes"),
            Ok(url) if !url.username().is_empty() || url.password().is_some() || url.fragment().is_some() => refusal(
                "a webhook's URL cannot have a user, a password or a #fragment; put a secret in its path or query",
            ),
            Ok(url) if ["http", "https"].contains(&url.scheme()) => Ok(Destination::Webhook(url.into())),
            _ => refusal("a webhook is a URL that starts with https:// or http://"),
        },
    }
}

/// Whether the `entry` allows `wanted`. Both are normalized.
pub(super) fn allows(entry: &Destination, wanted: &Destination) -> bool {
    match (entry, wanted) {
        _ if entry == wanted => true,
        (Destination::Topic(entry), Destination::Topic(wanted)) => {
            entry.strip_suffix('*').is_some_and(|start| wanted.starts_with(start))
        }
        // A normalized URL has a slash after its host and port, so those are within the prefix.
        (Destination::Webhook(entry), Destination::Webhook(wanted)) if entry.ends_with('/') && !entry.contains('?') => {
            wanted.strip_prefix(entry).is_some_and(|rest| consists_of(rest, "._-~/") && !rest.contains(".."))
        }
        _ => false,
    }
}

/// A destination with no more of a URL than its scheme, host and port.
pub fn without_secrets(destination: &Destination) -> Destination {
    match destination {
        Destination::Topic(_) => destination.clone(),
        Destination::Webhook(url) => {
            Destination::Webhook(Url::parse(url).map(|url| url.origin().ascii_serialization()).unwrap_or_default())
        }
    }
}

fn consists_of(text: &str, punctuation: &str) -> bool {
    text.chars().all(|letter| letter.is_ascii_alphanumeric() || punctuation.contains(letter))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_allowed(kind: fn(String) -> Destination, entry: &str, wanted: &str) -> bool {
        let entry = normalized(&kind(entry.to_owned()), true).unwrap();
        normalized(&kind(wanted.to_owned()), false).is_ok_and(|wanted| allows(&entry, &wanted))
    }

    #[test]
    fn a_url_that_only_looks_like_an_allowed_one_is_refused() {
        let is_below = |wanted| is_allowed(Destination::Webhook, "https://hooks.test/team/", wanted);
        for wanted in
            ["https://hooks.test/team/", "HTTPS://Hooks.Test:443/team/a/b-1.json", "https://hooks.test/x/../team/a"]
        {
            assert!(is_below(wanted), "{wanted}");
        }
        let others = [
            "http://hooks.test/team/a",
            "https://hooks.test:8443/team/a",
            "https://hooks.test.other.test/team/a",
            "https://hooks.test@other.test/team/a",
            "https://other.test\\@hooks.test/team/a",
            "https://other.test/https://hooks.test/team/",
            "https://h\u{43e}oks.test/team/a",
            "https://hooks.test/teams",
            "https://hooks.test/team/../admin",
            "https://hooks.test/team/%2e%2E/admin",
            "https://hooks.test/team/..%2fadmin",
            "https://hooks.test/team/%252e%252e/admin",
            "https://hooks.test/team/..;/admin",
            "https://hooks.test/team/a\\..\\..\\admin",
            "https://hooks.test/team/a?next=https://other.test",
            "https://hooks.test/team/a#b",
            "file://hooks.test/team/a",
        ];
        others.into_iter().for_each(|wanted| assert!(!is_below(wanted), "{wanted}"));
        assert!(!is_allowed(Destination::Webhook, "https://hooks.test", "https://hooks.test.other.test/"));
        assert!(!is_allowed(Destination::Webhook, "https://hooks.test/a", "https://hooks.test/a/b"));
        assert!(!is_allowed(Destination::Webhook, "https://hooks.test/a?to=/", "https://hooks.test/a?to=/b"));
        assert!(is_allowed(Destination::Webhook, "https://hooks.test/a?key=1", "https://hooks.test/a?key=1"));
    }

    #[test]
    fn no_entry_allows_the_log_of_a_stream() {
        assert!(is_allowed(Destination::Topic, "alerts.*", "alerts.depots"));
        for (entry, wanted) in
            [("alerts", "alerts2"), ("alerts.*", "alerts.*"), ("*", "firstlight.scans.1"), ("*", "__x")]
        {
            assert!(!is_allowed(Destination::Topic, entry, wanted), "{entry} {wanted}");
        }
    }
}
