import pytest

from airfare.radio.channels import MAX_HOPS, SharedChannel, band_of, lowest_channel


def test_two_radios_stop_passing_a_channel_to_each_other_once_its_own_radio_has_gone():
    left = right = lowest_channel(3, [SharedChannel(1, 0)])
    assert left.number == 1
    for _ in range(MAX_HOPS):
        left, right = lowest_channel(3, [right]), lowest_channel(3, [left])
    assert left == right == SharedChannel(3, 0)


@pytest.mark.parametrize(
    ("channel", "width_mhz", "first", "last"),
    [
        (149, 80, 149, 161),
        (48, 80, 36, 48),
        (36, 160, 36, 64),
        (44, 40, 44, 48),
        (120, 80, 116, 128),
        (155, 80, 149, 161),
        (1, 40, 1, 8),
        (13, 40, 6, 13),
        (52, 20, 52, 52),
    ],
)
def test_a_wide_channel_overlaps_the_block_that_802_11_bonds_for_it(channel, width_mhz, first, last):
    others = [*range(1, 14), *range(36, 145, 4), *range(149, 178, 4)]
    overlapped = [each for each in others if band_of(channel, width_mhz).overlaps(band_of(each, 20))]
    assert overlapped == [each for each in others if first <= each <= last]
