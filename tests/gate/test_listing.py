"""The file of households, as people and their spreadsheets save it."""

import csv
import io
from contextlib import suppress
from ipaddress import ip_address

import pytest
from hypothesis import given
from hypothesis import strategies as st

from airfare.gate import listing
from airfare.gate.listing import MAX_BYTES, MAX_LISTED, BadListing
from airfare.gate.settings import Pool
from airfare.model.households import Households, ListedHousehold

HEAD = "name,prefixes,ceiling,weight\n"
LIBREQOS = (
    "Circuit ID,Circuit Name,Device ID,Device Name,Parent Node,MAC,IPv4,IPv6,"
    "Download Min Mbps,Upload Min Mbps,Download Max Mbps,Upload Max Mbps,Comment,sqm\n"
)
VILLAGE = [
    ListedHousehold('Müller, "Old" Mill; rear', ("10.64.7.0/24", "fd64:0:0:700::/56"), 2500, weight=1.5),
    ListedHousehold("#2 Church Lane", ("10.64.8.9/32",)),
]


def parse_listing(*arguments):
    return listing.parse_listing(*arguments).households


def many(count):
    """A file of households with both versions of IP, and nearly as many ceilings."""
    rows = (f"House {n},10.65.{n >> 8}.{n & 255} fd65:0:{n:x}::/56,{20 + n / 100:.2f},1\n" for n in range(count))
    return HEAD + "".join(rows)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
@pytest.mark.parametrize(("delimiter", "point"), [(",", "."), (";", ","), ("\t", "."), (",", ",")])
def test_a_sheet_gives_the_same_households_however_it_was_saved(encoding, newline, quoting, delimiter, point):
    rows = [
        ["Name", "Phone", "Weight", "Prefixes ", "Ceiling (Mbps)", ""],
        [
            VILLAGE[0].name.replace(" rear", "\nrear"),
            "1",
            f"1{point}5",
            "FD64:0:0:0700::/56,\n10.64.7.0/24",
            f"2{point}50",
        ],
        ["", "", "", "", "", ""],
        [" #2 Church\xa0Lane ", "", "", "10.64.8.9", "", ""],
    ]
    csv.writer(text := io.StringIO(), delimiter=delimiter, quoting=quoting).writerows(rows)
    assert parse_listing(text.getvalue().replace("\r\n", newline).encode(encoding)) == VILLAGE


@pytest.mark.parametrize("name", ["#N/A", "#REF!", "#NAME?", "#DIV/0!", "#VALUE!"])
def test_a_household_whose_name_a_spreadsheet_has_failed_to_find_keeps_its_plan(name):
    assert [each.name for each in parse_listing(f"{HEAD}{name},10.0.0.1,5,".encode())] == [name]


def test_a_quotation_mark_in_a_comment_swallows_no_row():
    rows = '# Bob said, "keep\nMill,10.64.1.0/24,5,\n# until May"\n'
    assert [each.name for each in parse_listing(f"{HEAD}{rows}".encode())] == ["Mill"]


def test_a_netmask_after_a_space_is_refused():
    with pytest.raises(BadListing, match="netmask"):
        parse_listing(f"{HEAD}Mill,10.64.1.0 255.255.255.0,5,".encode())


def test_a_row_that_is_commented_out_is_skipped():
    assert parse_listing(f"{HEAD}# Hill,10.0.0.1,5,\n#Mill,10.0.0.2,5,".encode()) == []


def test_the_devices_of_a_libreqos_circuit_are_one_household():
    rows = (
        '7,"Mill, upper",1,Router,AP,,"100.64.0.1, 100.64.0.14",fdd7:0:0:100::/56,1,1,10.5,2,a comment, unquoted,cake\n'
        "# 8,Gone,2,Router,AP,,100.64.0.2,,1,1,10,2,,\n"
        '7,"Mill, upper",3,Barn,AP,,100.64.1.1/29,,1,1,10.5,2,,\n'
        "9,By RADIUS,4,Router,AP,someone,,,1,1,50,5,,\n"
        "10,,5,Router,AP,,100.64.0.3,,1,1,50,5\n"
    )
    prefixes = "100.64.0.1/32", "100.64.0.14/32", "100.64.1.0/29", "fdd7:0:0:100::/56"
    assert parse_listing(f'# Made by a script, with an odd " in it\n#\n{LIBREQOS}{rows}'.encode()) == [
        ListedHousehold("Mill, upper", prefixes, 10_500, 2000, 1, 1000, 1000),
        ListedHousehold("10", ("100.64.0.3/32",), 50_000, 5000, 1, 1000, 1000),
    ]


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("", "line 1: the file is empty"),
        ("name,prefixes,cieling,weight\n", 'line 1: no column is headed "ceiling"'),
        ("name,prefixes,ceiling (kbps),weight\n", 'line 1: no column is headed "ceiling"'),
        ("name,prefixes,ceiling,weight,Weight\n", 'line 1: two columns are headed "weight"'),
        (HEAD + "\nA,10.0.0.300,,", "line 3: '10.0.0.300' is not an address"),
        (HEAD + '"A\nB",10.0.0.1,,\nC,10100100100,,', "line 4: '10100100100' is not an address"),
        (HEAD + "A,10.0.0.5/24,,", "line 2: 10.0.0.5/24 must be one address, or the prefix 10.0.0.0/24"),
        (HEAD + "A,0.0.0.0/0,,", "line 2: '0.0.0.0/0' cannot be"),
        (HEAD + "A,fe80::1%x},,", "line 2: 'fe80::1%x}' cannot be"),
        (HEAD + "A,,5,", "line 2: it has no prefix"),
        (HEAD + ",10.0.0.1,5,", "line 2: it has no name"),
        (HEAD + "A\x1b[2J,10.0.0.1,5,", "line 2: a name may have 200 characters, and no control"),
        (HEAD + "A,10.0.0.1,0,", "line 2: the ceiling '0' must be empty, or a number from 0.1"),
        (HEAD + "A,10.0.0.1,nan,", "line 2: the ceiling 'nan' must be"),
        (HEAD + "A,10.0.0.1,5,99", "line 2: the weight '99' must be"),
        (HEAD + 'A,10.0.0.1,"1,000",', "line 2: .* could be thousands or a fraction"),
        ("name;prefixes;ceiling;weight\nA;10.0.0.1;1.000;", "line 2: .* could be thousands or a fraction"),
        (HEAD + "A,10.0.0.1,2,5,1", "line 2: it has more cells than there are headings"),
        (HEAD + "A,10.0.0.1,2,5,", "line 2: it has more cells than there are headings"),
        (HEAD + '"A,10.0.0.1,,\nB,10.0.0.2,,\n', "line 2: a quotation mark is missing"),
        (HEAD + "A,10.0.0.0/24,,\nB,10.0.0.9,,", "line 3: 10.0.0.9/32 overlaps 10.0.0.0/24, .* on line 2"),
        (LIBREQOS + "7,A,1,,,,10.0.0.1,,n/a,1,10,2", "line 2: the download min 'n/a' must be empty, or a number"),
        ("name,prefixes,ceiling,weight,plain link\nA,10.0.0.1,,,nort", "line 2: the plain link 'nort' is not in"),
        (LIBREQOS + "7,A,1,,,,10.0.0.1", "line 2: it ends before"),
        (LIBREQOS + "7,Smith, John,1,,,,10.0.0.1,,1,1,100,20", "line 2: its cells are not under their headings"),
        (LIBREQOS + "7,Smith, John,1,,,,,fd00::1,1,1,100,20", "line 2: its cells are not under their headings"),
        ("name,prefixes,ceiling,weight,Upload (Mbps)\n", 'line 1: .* must be headed "upload ceiling"'),
    ],
)
def test_a_bad_file_is_refused_with_its_line_and_reason(text, complaint):
    with pytest.raises(BadListing, match=complaint):
        parse_listing(text.encode())


@pytest.mark.parametrize(("encoding", "notes"), [("cp1252", 1), ("utf-16", 0)])
def test_a_file_in_windows_encodings_is_read_and_a_guess_is_noted(encoding, notes):
    contents = listing.parse_listing(f"{HEAD}École,10.0.0.2,,\n".encode(encoding))
    assert (contents.households[0].name, len(contents.notes)) == ("École", notes)


def test_a_file_past_the_limits_is_refused():
    with pytest.raises(BadListing, match=f"line {MAX_LISTED + 2}: a file may have 12,000 households"):
        parse_listing(many(MAX_LISTED + 1).encode())
    with pytest.raises(BadListing, match="larger than 8 MB"):
        parse_listing(bytes(MAX_BYTES + 1))


def test_a_listed_household_takes_whole_households_of_a_pool_in_both_versions_of_ip():
    pools = [Pool("10.64.0.0/12", 24, ipv6_prefix="2001:db8:10::/44")]
    for prefixes in "10.65.7.0/24", "2001:db8:11:700::/56", "10.65.7.0/24 2001:db8:11:700::/56":
        (found,) = parse_listing(f"{HEAD}A,{prefixes}".encode(), pools)
        assert found.prefixes == ("10.65.7.0/24", "2001:db8:11:700::/56")
    with pytest.raises(BadListing, match=r"line 2: 10\.65\.7\.2/32 is only part of a /24"):
        parse_listing(f"{HEAD}A,10.65.7.2".encode(), pools)


@given(st.sampled_from(["", HEAD, LIBREQOS]), st.lists(st.sampled_from([*'",;\n\r#\0٣A1.:/ ', "10.0.0.1", "::1"])))
def test_any_text_gives_households_or_a_refusal(head, pieces):
    with suppress(BadListing):
        assert all(each.name and each.prefixes for each in parse_listing((head + "".join(pieces)).encode()))


def test_a_household_is_found_by_any_of_its_addresses_or_by_part_of_its_name():
    households = Households([*VILLAGE, church := ListedHousehold("Church", ("10.64.9.0/24",))])
    assert households.at(ip_address("10.64.7.200")) == households.at(ip_address("fd64:0:0:7ff::1")) == VILLAGE[0]
    assert ip_address("10.64.8.10") not in households
    assert households.named("MULLER") == [VILLAGE[0]]
    assert households.named("church") == [church]
    assert households.named("chur") == [VILLAGE[1], church]
