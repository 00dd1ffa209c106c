//! What an XML document says, whatever its layout: its indentation, prefixes, escapes and comments.

use quick_xml::NsReader;
use quick_xml::escape::unescape;
use quick_xml::events::Event;
use quick_xml::name::ResolveResult;

/// CAP has five levels, and a signature a few more.
const DEPTH_MAX: usize = 16;
const SIGNATURES: &str = "http://www.w3.org/2000/09/xmldsig#";

/// An element, and its text with the spaces at either end left out.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Element {
    pub(crate) depth: usize,
    pub(crate) name: String,
    pub(crate) text: String,
}

/// Every element, in order. It refuses all that could tell another reader more, or something else: attributes,
/// other namespaces, a DTD, a style sheet, and text that a comment splits. A forwarder's signature is left out.
pub(crate) fn elements(xml: &str, namespace: &str) -> Result<Vec<Element>, Box<dyn std::error::Error>> {
    let mut reader = NsReader::from_str(xml);
    reader.config_mut().expand_empty_elements = true;
    // The places in `all` of the elements that are open, or `None` for those of a signature.
    let (mut all, mut open) = (Vec::<Element>::new(), Vec::<Option<usize>>::new());
    loop {
        let (bound, event) = reader.read_resolved_event()?;
        let is_in = |uri: &str| matches!(bound, ResolveResult::Bound(it) if it.0 == uri);
        let has_text =
            || open.last().copied().flatten().is_some_and(|place| !all[place].text.trim().is_empty());
        let text = match event {
            Event::Start(tag) => {
                let name = tag.local_name().into_inner().to_owned();
                // A reader that ignores namespaces must not take a signature's element for one of CAP's.
                let is_signature = is_in(SIGNATURES)
                    && name.starts_with(char::is_uppercase)
                    && open.get(1).is_none_or(Option::is_none);
                let is_plain = tag.attributes().all(|it| {
                    it.is_ok_and(|it| {
                        it.key.as_namespace_binding().is_some()
                            || it.key.local_name().into_inner() == "schemaLocation"
                    })
                });
                if open.len() == DEPTH_MAX || !(is_signature || is_in(namespace) && is_plain) {
                    return Err(format!("its <{name:.40}> is not CAP's, or has an attribute").into());
                }
                open.push((!is_signature).then_some(all.len()));
                all.extend((!is_signature).then(|| Element { depth: open.len(), name, text: String::new() }));
                continue;
            }
            Event::End(_) => {
                if let Some(place) = open.pop().flatten() {
                    all[place].text = all[place].text.trim().replace("\r\n", "\n");
                }
                continue;
            }
            Event::Text(text) => text.xml10_content().into_owned(),
            Event::CData(text) => text.xml10_content().into_owned(),
            Event::GeneralRef(name) => unescape(&format!("&{};", &*name))?.into_owned(),
            Event::Decl(_) => continue,
            Event::Comment(_) if !has_text() => continue,
            Event::Eof if open.is_empty() => return Ok(all),
            _ => {
                return Err("it is cut short, or has a DTD, an instruction or a comment within a text".into());
            }
        };
        match open.last() {
            Some(Some(place)) => all[*place].text += &text,
            None if !text.trim().is_empty() => return Err("it has text outside its elements".into()),
            _ => {}
        }
    }
}
