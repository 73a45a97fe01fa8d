//! Keys with an empty name in them, as in `scans//a.csv` or `/a.csv`, which `object_store` refuses or alters.
//!
//! Invariant: above the HTTP client, each empty name is [`PLACEHOLDER`], a character that Unicode reserves for such
//! internal use. Listings gain it as they arrive, and requests lose it as they leave.

use bytes::Bytes;

const PLACEHOLDER: &str = "\u{fdd0}";
const PLACEHOLDER_IN_URLS: &str = "%EF%B7%90";

/// A page of a listing, with the placeholder for each empty name of its keys and prefixes.
pub fn escape_listing(page: Bytes) -> Bytes {
    let Ok(xml) = str::from_utf8(&page) else { return page };
    let mut escaped = String::with_capacity(xml.len());
    // XML's text has no `<`, so each piece is one tag and the text after it.
    for piece in xml.split_inclusive('<') {
        let Some((tag @ ("Key" | "Prefix"), key)) = piece.split_once('>') else {
            escaped.push_str(piece);
            continue;
        };
        escaped.extend([tag, ">"]);
        escaped.extend(key.split_inclusive('/').flat_map(|name| [if name == "/" { PLACEHOLDER } else { "" }, name]));
    }
    escaped.into()
}

/// The URL by which the store knows what `url` names.
pub fn unescape_url(url: &str) -> String {
    url.replace(PLACEHOLDER_IN_URLS, "")
}
