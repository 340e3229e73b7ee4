"""What an origin shows to Prometheus. No metric names a viewer or a title."""

from collections import Counter
from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from airfare_video.origin.villages import Villages
from airfare_video.viewers.audience import Audience
from airfare_video.viewers.booking import Status
from airfare_video.viewers.bookings import Bookings

PREFIX = "airfare_origin_"


class Metrics(Collector):
    def __init__(self, audience: Audience, bookings: Bookings, villages: Villages) -> None:
        self.answers: Counter[int] = Counter()
        """By HTTP status."""
        self._audience, self._bookings, self._villages = audience, bookings, villages

    def collect(self) -> Iterator[Metric]:
        households, bookings = list(self._audience), self._bookings
        granted_kbps = sum(each.reservation.booking.kbps for each in households if each.reservation.booking)
        used_kbps = sum(viewer.use_kbps for household in households for viewer in household.watching)
        is_up = not (bookings.relay_trouble or bookings.relay_refusal)
        yield GaugeMetricFamily(f"{PREFIX}relay_up", "Whether its relay takes streams", is_up)
        yield GaugeMetricFamily(f"{PREFIX}streams", "Streams at the relay, one for each household", len(bookings))
        yield GaugeMetricFamily(f"{PREFIX}granted_kbps", "What the mesh grants to those streams", granted_kbps)
        yield GaugeMetricFamily(f"{PREFIX}used_kbps", "What viewers have fetched lately", used_kbps)
        yield GaugeMetricFamily(f"{PREFIX}villages_up", "Village origins that are healthy", len(self._villages.alive))

        states = Counter(household.status(viewer) for household in households for viewer in household.watching)
        viewers = GaugeMetricFamily(f"{PREFIX}viewers", "Screens that are watching", labels=["state"])
        for status in Status:
            viewers.add_metric([status], states[status])
        yield viewers

        answers = CounterMetricFamily(f"{PREFIX}answers", "Answers to HTTP requests", labels=["status"])
        for code, count in self.answers.items():
            answers.add_metric([str(code)], count)
        yield answers
