"""Times as an operator types and reads them, in this machine's time zone."""

import calendar
import re
from datetime import datetime, time, timedelta

EXAMPLES = '"21:00", "yesterday 21:00", "friday 20:30" or "2027-01-09 21:00"'
COMING_EXAMPLES = '"19:00", "tomorrow 19:00", "friday 19:30" or "2027-01-15 19:00"'
DAYS_BACK = {"tomorrow": -1, "today": 0, "yesterday": 1}


def parse_time(text: str, now: datetime, *, coming_after: datetime | None = None) -> datetime:
    """A time of day, with a weekday or none, means the last one that has passed, or the first after a time.

    Raises ValueError.
    """
    if not (match := re.fullmatch(r"(?:([a-z]+) +)?(\d\d?):(\d\d)", text.strip().lower())):
        return datetime.fromisoformat(text.strip())
    day, today = match[1], datetime.combine(now, time(int(match[2]), int(match[3])))
    if day in DAYS_BACK:
        return today - timedelta(DAYS_BACK[day])
    for each in (today + timedelta(days - 1 if coming_after else -days) for days in range(9)):
        names = calendar.day_name[each.weekday()].lower(), calendar.day_abbr[each.weekday()].lower()
        if (each > coming_after if coming_after else each <= now) and day in (None, *names):
            return each
    raise ValueError(f"{day} is not a day")


def meeting_times(text: str, hours: float, now: datetime) -> tuple[int, int]:
    """Returns its start and its end as Unix times. Raises ValueError.

    A meeting that would be on at present has begun already, if that was today or within the last 12 hours.
    """
    recently = min(now - timedelta(hours=12), datetime.combine(now, time()) - timedelta(seconds=1))
    earliest = max(datetime.fromtimestamp(now.timestamp() - 3600 * hours), recently)
    since = (now if text == "now" else parse_time(text, now, coming_after=earliest)).timestamp()
    return int(since), int(since + 3600 * hours)


def span_words(since: float, until: float) -> str:
    first, last = datetime.fromtimestamp(since), datetime.fromtimestamp(until)
    return f"from {first:%a %d %b %H:%M} to {last:{'%H:%M' if last.date() == first.date() else '%a %d %b %H:%M'}}"
