import gc


def test_a_collection_in_the_middle_of_a_test_does_not_go_through_the_collected_tests(request):
    assert not any(each is request.node for each in gc.get_objects())
