from airfare.radio.channels import MAX_HOPS, SharedChannel, lowest_channel


def test_two_radios_stop_passing_a_channel_to_each_other_once_its_own_radio_has_gone():
    left = right = lowest_channel(3, [SharedChannel(1, 0)])
    assert left.number == 1
    for _ in range(MAX_HOPS):
        left, right = lowest_channel(3, [right]), lowest_channel(3, [left])
    assert left == right == SharedChannel(3, 0)
