use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tidewatch_proof::SensorPublic;

use super::*;

const TABLE: [[&str; 11]; 6] = [
    [
        "name",
        "role",
        "km",
        "latitude",
        "longitude",
        "period",
        "kinds",
        "address",
        "site",
        "level_offset",
        "notes",
    ],
    [
        "Pont-l'Évêque",
        "",
        "12.5",
        "49.285",
        "-0.18",
        "15m",
        "level,rain:300",
        "1 High St",
        "",
        "5.215",
        "a; b",
    ],
    ["Tyne / \"Old\" Weir, east", "gauge", "1200", "", "", "1 h", "", "", "", "", "two\nlines"],
    ["mill", "node", "3.125", "", "", "", "", "10.0.0.7", "Zürich", "", ""],
    ["Åsa", "officer", "", "", "", "", "", "", "", "", "12\" pipe"],
    ["Åsa", "holder", "", "", "", "", "", "", "", "", ""],
];

fn faults(text: impl AsRef<[u8]>) -> Vec<String> {
    List::parse(text.as_ref()).unwrap_err().to_string().lines().skip(1).map(|it| it.trim().into()).collect()
}

/// The table as some program might save it, and the line of each row.
fn saved(rng: &mut StdRng) -> (String, Vec<usize>) {
    let (separator, end) =
        (*[",", ";", "\t"].choose(rng).unwrap(), *["\n", "\r\n", "\r"].choose(rng).unwrap());
    let (has_commas, quotes_all, is_upper) =
        (rng.random_bool(0.5), rng.random_bool(0.3), rng.random_bool(0.5));
    let mut order = Vec::from_iter(0..TABLE[0].len());
    order.shuffle(rng);
    let hint = format!("sep={separator}{end}");
    let (mut text, mut lines) = (["", "\u{feff}", &hint].choose(rng).unwrap().to_string(), Vec::new());
    for (nth, row) in TABLE.iter().enumerate() {
        text += [String::new(), end.into(), separator.repeat(10) + end].choose(rng).unwrap();
        lines.push(1 + text.matches(end).count());
        let cell = |&column: &usize| {
            let cell = match row[column] {
                title if nth == 0 && is_upper => format!(" {} ", title.to_uppercase().replace('_', " ")),
                number if has_commas && number.parse::<f64>().is_ok() => number.replace('.', ","),
                other => other.replace('\n', end),
            };
            let is_quoted = quotes_all || cell.contains(separator) || cell.contains(['"', '\r', '\n']);
            if is_quoted { format!("\"{}\"", cell.replace('"', "\"\"")) } else { cell }
        };
        text += &(Vec::from_iter(order.iter().map(cell)).join(separator) + end);
    }
    (if rng.random_bool(0.5) { text.trim_end_matches(end).into() } else { text + end }, lines.split_off(1))
}

#[test]
fn a_list_means_the_same_however_it_is_saved() {
    let mut rng = StdRng::seed_from_u64(1);
    let first = List::parse(saved(&mut rng).0.as_bytes()).unwrap().stations;
    let gauge = first[0].sensor(SensorPublic([0; 32]));
    assert_eq!((&*gauge.name, gauge.km, gauge.latitude), ("Pont-l'Évêque", 12.5, Some(49.285)));
    assert_eq!((gauge.period_s.unwrap().get(), gauge.kinds.len(), gauge.officer), (900, 2, false));
    assert_eq!(first[0].declare, ["level.offset=5.215".parse().unwrap()]);
    assert_eq!(first[1].key_file(), Path::new("keys/Tyne %2F \"Old\" Weir, east.key"));
    assert_eq!((first[2].address, first[2].facts.km), ("10.0.0.7:7700".parse().ok(), Some(3.125)));
    for _ in 0..1000 {
        let (text, lines) = saved(&mut rng);
        let list = List::parse(text.as_bytes()).unwrap_or_else(|faults| panic!("{text:?}{faults}"));
        let wanted = first.iter().zip(lines).map(|(station, line)| Station { line, ..station.clone() });
        assert_eq!(list.stations, Vec::from_iter(wanted), "{text:?}");
        assert!(matches!(&list.unread[..], [title] if title.eq_ignore_ascii_case("notes")), "{text:?}");
    }
}

#[test]
fn no_damage_makes_it_panic() {
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..5000 {
        let mut bytes = saved(&mut rng).0.into_bytes();
        for _ in 0..3 {
            let at = rng.random_range(0..bytes.len());
            bytes[at] = *b"\",;\t\r\n.-e9\0\xe9".choose(&mut rng).unwrap();
        }
        let lines = 1 + bytes.iter().filter(|it| b"\r\n".contains(it)).count();
        let found = List::parse(&bytes).err().unwrap_or_default();
        assert!(found.0.iter().all(|(line, _)| (1..=lines).contains(line)));
    }
}

#[test]
fn every_bad_row_is_named_with_its_line_and_cause() {
    let rows = [
        ("weir,,1.5,,15m,,,ab", ""),
        (",,2", "no `name`"),
        ("Weir", "same `name` as line 2"),
        ("a,pump", "`pump` is none of"),
        ("b,,12 km", "`km`: `12 km` is not a plain number"),
        ("c,,\"1,200\"", "thousands or a fraction"),
        ("d,,1,54.9", "both a latitude"),
        ("e,,1,,15", "with a unit"),
        ("f,,1,,,levl", "`levl` is not a kind"),
        ("g,node", "no `address`"),
        ("h,node,,,,,mill.example", "not an IP address"),
        ("i,,,,,,,\"7,03E+15\"", "rounded"),
        ("j,,,,,,,AB", "same `device` as line 2"),
        ("k,,12,5,,,,,", "it has 9 cells, and the header 8"),
        ("l,,NaN", "not a plain number"),
        ("Z\u{fffd}rich", "lost a letter"),
        ("m,,,,,,\"Mill lane\r\nn,,3", "not closed"),
    ];
    let said = faults(format!(
        "name,role,km,lat,period,kinds,address,device\r\n{}",
        rows.map(|it| it.0).join("\r\n")
    ));
    assert_eq!(said.len(), rows.len() - 1, "{said:#?}");
    for ((said, (_, cause)), line) in said.iter().zip(&rows[1..]).zip(3..) {
        assert!(said.starts_with(&format!("line {line}: ")) && said.contains(cause), "{said}");
    }
}

#[test]
fn a_file_that_is_no_list_is_refused_with_the_cause() {
    let utf_16 = Vec::from_iter("\u{feff}name\nweir".encode_utf16().flat_map(u16::to_le_bytes));
    for (bytes, cause) in [
        (&b"name\r\nweir\r\nZ\xfcrich\r\n"[..], "line 3: it is not UTF-8"),
        (&utf_16, "line 1: it is not UTF-8"),
        (b"\nstation,km\nweir,1", "line 2: the first row must name the columns"),
        (b"", "line 1: the first row"),
        (b"name;km\n;\n", "line 1: no row follows"),
        (b"name,Lat,latitude\nweir", "line 1: two columns mean `latitude`"),
        (b"name,\"notes\nweir,a\nford,\"b\"\nlock,c", "line 1: a quotation mark is not closed"),
    ] {
        assert!(faults(bytes)[0].starts_with(cause), "{:?}", faults(bytes));
    }
}

#[test]
fn a_column_that_would_be_passed_over_at_the_cost_of_wrong_values_is_refused() {
    let joined = ["levelOffset", "LEVELOFFSET", "Level offsets", "level_offset2", "rainScale", "levelUnit"];
    let parted = ["Level offset (m)", "level.offset [cm]", "Offset", "levle.offset", "level.unit", "Units"];
    for title in parted.into_iter().chain(joined) {
        let said = faults(format!("name,{title}\nweir,3"));
        assert!(matches!(&said[..], [it] if it.contains(title) && it.contains("`level.offset`")), "{said:?}");
    }
    let list = List::parse(b"name,Flood level,Rain gauge type,Business unit\nweir,3,a,b").unwrap();
    assert_eq!(list.unread.len(), 3);
    assert_eq!(List::parse(b"name,,\nweir,2.25,").unwrap().unread, ["column 2, which has no title"]);
}

#[test]
fn a_quotation_mark_that_only_a_later_row_closes_swallows_no_row() {
    for later in ["\"new site", "12\" pipe"] {
        let said = faults(format!("name,notes\nweir,\"old site\nford,\nlock,{later}\n"));
        assert_eq!(said, ["line 2: a quotation mark is not closed"]);
    }
}

#[test]
fn untitled_columns_do_not_hide_the_separator() {
    for text in ["name;\nweir;\n", "#;name\n1;weir\n", "name\t\t\nweir\tx\t\n"] {
        assert_eq!(List::parse(text.as_bytes()).unwrap().stations[0].name, "weir", "{text:?}");
    }
}
