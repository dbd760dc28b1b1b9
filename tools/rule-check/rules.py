"""Random window stages and their rows by brute force, written from docs/job-file.md and docs/semantics.md alone."""
import re
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, replace
from fractions import Fraction
from math import floor, isqrt
from operator import itemgetter

GET_TIME = itemgetter("time")
ROOT_SCALE = 10**60
EARLIER_FUNCTIONS = ("previous", "time_since_previous")


def round_half_away(value, scale):
    magnitude = Fraction(floor(abs(value) * 10**scale + Fraction(1, 2)), 10**scale)
    return magnitude if value >= 0 else -magnitude


def apply_to_amount(function):
    return lambda event: None if event["amount"] is None else function(event["amount"], event)


# Each expression's text maps to its value for an event. None is null.
KEYS = {
    ("card",): lambda event: (event["card"],),
    ("card", "country"): lambda event: (event["card"], event["country"]),
    ("SUBSTRING(pan, 1, 6) AS bin", "HOUR(time) AS hour"): lambda event: (event["pan"][:6], event["time"] // 3_600_000 % 24),
    ("card % 7 AS bucket",): lambda event: (event["card"] % 7,),
    ("FLOOR(amount / 25) AS band",): lambda event: (None if event["amount"] is None else floor(event["amount"] / 25),),
}
CONDITIONS = {
    None: lambda event: True,
    "status = 'approved'": lambda event: event["status"] == "approved",
    "pan LIKE '4_1%' OR country IN ('DE', 'FR')": lambda event: re.match("4.1", event["pan"]) or event["country"] in ("DE", "FR"),
    "NOT (amount BETWEEN 10 AND 60)": apply_to_amount(lambda amount, event: not 10 <= amount <= 60),
    "trace % 3 <> 0 AND country IS NOT NULL": lambda event: event["trace"] % 3 != 0 and event["country"] is not None,
    "amount / 3 * 3 = amount AND amount % 2 < 1": apply_to_amount(lambda amount, event: amount < 0 or amount % 2 < 1),
}
NUMBERS = {
    "amount": (2, lambda event: event["amount"]),
    "amount * card": (2, apply_to_amount(lambda amount, event: amount * event["card"])),
    "ROUND(amount / 7, 1)": (1, apply_to_amount(lambda amount, event: round_half_away(amount / 7, 1))),
    "ABS(trace % 5 - 2)": (0, lambda event: abs(event["trace"] % 5 - 2)),
}


@dataclass(frozen=True)
class Aggregate:
    name: str
    function: str
    field: str | None
    where: str | None
    excludes_current: bool

    def format_entry(self):
        entry = {"name": self.name, "function": self.function, "field": self.field, "where": self.where, "exclude_current": self.excludes_current}
        scale = {"scale": NUMBERS[self.field][0]} if self.field in NUMBERS else {}
        return {name: value for name, value in entry.items() if value} | scale

    def get_value(self, event):
        """Returns None if the aggregate ignores the event, and a number in units of its scale."""
        if not CONDITIONS[self.where](event):
            return None
        if self.field not in NUMBERS:
            return event[self.field or "time"]
        scale, evaluate = NUMBERS[self.field]
        value = evaluate(event)
        return None if value is None else int(value * 10**scale)

    def compute_result(self, events, row_time, is_lookup):
        """Returns the result before rounding. Each event has its value under this aggregate's name."""
        if (self.excludes_current or self.function in EARLIER_FUNCTIONS) and not is_lookup:
            events = [event for event in events if event["effective_time"] < row_time]
        pairs = [(event["time"], event[self.name]) for event in events if event[self.name] is not None]
        values = [value for _, value in pairs]
        count = len(values)
        unit = Fraction(1, 10 ** NUMBERS[self.field][0]) if self.field in NUMBERS else 1
        match self.function:
            case "count": return count
            case "count_distinct": return len(set(values))
            case "sum": return sum(values) * unit
            case _ if not values: return None
            case "min": return min(values) * unit
            case "max": return max(values) * unit
            case "avg": return Fraction(sum(values), count) * unit
            case "previous": return max(pairs)[1] * unit
            case "time_since_previous": return row_time - max(pairs)[0]
        if count < 2:
            return None
        divisor = count * (count - 1)
        dividend = count * sum(value * value for value in values) - sum(values) ** 2
        return Fraction(isqrt(dividend * divisor * ROOT_SCALE**2), divisor * ROOT_SCALE) * unit

    def round_result(self, result):
        is_rounded = result is not None and self.function in ("avg", "stddev")
        return round_half_away(result, NUMBERS[self.field][0] + 4) if is_rounded else result


@dataclass(frozen=True)
class Having:
    """`predicate` takes the values of `fields`. A null among them satisfies none."""
    text: str
    fields: tuple
    predicate: object

    def is_satisfied(self, row):
        values = [row[field] for field in self.fields]
        return None not in values and self.predicate(*values)


@dataclass(frozen=True)
class Stage:
    output: str
    key: tuple
    slide_ms: int
    emit: str
    sizes_ms: tuple = ()
    where: str | None = None
    aggregates: tuple = ()
    include: tuple = ()
    having: Having | None = None

    def format_entry(self):
        entry = {"output": self.output, "key": list(self.key), "slide": f"{self.slide_ms}ms", "emit": self.emit, "where": self.where,
                 "sizes": [f"{size_ms}ms" for size_ms in self.sizes_ms], "include": list(self.include),
                 "aggregates": [aggregate.format_entry() for aggregate in self.aggregates], "having": self.having and self.having.text}
        return {name: value for name, value in entry.items() if value}

    def list_key_fields(self):
        return [part.split(" AS ")[-1] for part in self.key]

    def has_included_identity(self):
        return bool(self.having and set(self.having.fields) & set(self.include))

    def group_events(self, events):
        """Returns each key's events in order of event time, with the aggregates' values."""
        events_by_key = defaultdict(list)
        for event in sorted(events, key=GET_TIME):
            key = KEYS[self.key](event)
            if CONDITIONS[self.where](event) and None not in key:
                events_by_key[key].append(event | {aggregate.name: aggregate.get_value(event) for aggregate in self.aggregates})
        return events_by_key

    def compute_results(self, key, events, window_end, is_lookup=False):
        """Returns the fields of a row without the included ones, before and after rounding."""
        exact = dict(zip(self.list_key_fields(), key), window_end=window_end)
        rounded = {}
        for size_ms in self.sizes_ms:
            contained = events[bisect_left(events, window_end - size_ms, key=GET_TIME):bisect_left(events, window_end, key=GET_TIME)]
            counted = [event for event in contained if event["effective_time"] < window_end]
            exact[f"count_{size_ms}ms"] = len(counted)
            for aggregate in self.aggregates:
                name = f"{aggregate.name}_{size_ms}ms"
                exact[name] = aggregate.compute_result(counted, window_end - 1, is_lookup)
                rounded[name] = aggregate.round_result(exact[name])
        return exact, exact | rounded

    def compute_rows(self, events, after_ms, through_ms):
        """Yields the rows with after_ms < window_end <= through_ms."""
        events = [event for event in events if after_ms - max(self.sizes_ms) <= event["time"] < through_ms]
        for key, key_events in self.group_events(events).items():
            events_by_end = defaultdict(list)
            for event in key_events:
                first_end = (event["effective_time"] // self.slide_ms + 1) * self.slide_ms
                window_ends = range(first_end, event["time"] + max(self.sizes_ms) + 1, self.slide_ms)
                for window_end in window_ends[:1] if self.emit == "on_event" else window_ends:
                    if after_ms < window_end <= through_ms:
                        events_by_end[window_end].append(event)
            for window_end, row_events in events_by_end.items():
                exact, rounded = self.compute_results(key, key_events, window_end)
                for event in row_events if self.include else row_events[:1]:
                    included = {field: event[field] for field in self.include}
                    if not self.having or self.having.is_satisfied(exact | included):
                        yield rounded | included


def create_aggregate(random, name, allows_earlier):
    functions = ["count", "count_distinct", "sum", "min", "max", "avg", "stddev", *(EARLIER_FUNCTIONS if allows_earlier else ())]
    function = random.choice(functions)
    fields = {"count": [None], "time_since_previous": [None], "count_distinct": ["country", "pan"], "previous": ["country", "amount"]}
    excludes_current = allows_earlier and function not in EARLIER_FUNCTIONS and random.random() < 0.5
    where = random.choice([None, random.choice(list(CONDITIONS))])
    return Aggregate(name, function, random.choice(fields.get(function, list(NUMBERS))), where, excludes_current)


def replace_having(random, stage):
    count = f"count_{max(stage.sizes_ms)}ms"
    limit = random.randrange(1, 8)
    choices = [None, Having(f"{count} > {limit}", (count,), lambda value: value > limit),
               Having(f"{count} % 2 = 0", (count,), lambda value: value % 2 == 0)]
    for aggregate in stage.aggregates:
        name = f"{aggregate.name}_{random.choice(stage.sizes_ms)}ms"
        if aggregate.function == "previous" and aggregate.field == "country":
            if "country" in stage.include:
                choices += 3 * [Having(f"country <> {name}", ("country", name), lambda current, previous: current != previous)]
        elif "amount" in stage.include:
            choices.append(Having(f"amount > 1.5 * {name}", ("amount", name), lambda amount, value: amount > Fraction(3, 2) * value))
        else:
            choices.append(Having(f"{name} / {count} < {limit}", (name, count), lambda value, total: Fraction(value) / total < limit))
    return replace(stage, having=random.choice(choices))


def replace_where(random, stage):
    return replace(stage, where=random.choice(list(CONDITIONS)))


def replace_rules(random, stage):
    """Replaces all that an update may change in a JSON job."""
    is_on_event = stage.emit == "on_event"
    unit_ms = stage.slide_ms * max(1, 500 // stage.slide_ms)
    fields = [field for field in ("trace", "amount", "country") if field not in stage.key]
    return replace_having(random, replace(
        replace_where(random, stage),
        sizes_ms=tuple(sorted(random.sample(range(unit_ms, 8 * unit_ms, unit_ms), random.randint(1, 2)))),
        aggregates=tuple(create_aggregate(random, f"value{index}", is_on_event and stage.slide_ms == 1) for index in range(random.randint(0, 4))),
        include=tuple(random.sample(fields, random.randint(1, len(fields)))) if is_on_event and random.random() < 0.5 else ()))


def create_stage(random, output):
    slide_ms, emit = random.choice([(1, "on_event")] * 3 + [(30, "on_event"), (700, "on_event"), (500, "every_window")])
    return replace_rules(random, Stage(output, random.choice(list(KEYS)), slide_ms, emit))


def create_event(random, index, time_ms):
    """One card has a tenth of the events. Times are coarse, so that events of one key share a millisecond."""
    card = 1 if random.random() < 0.1 else random.randrange(2, 120)
    return {"acquirer": f"A{index % 3}", "trace": index // 3, "card": card, "pan": f"{4 + card % 2}{card % 3}{card % 4}111{card:010}",
            "country": random.choice(["DE", "FR", "US", "ÅX", None]), "status": random.choice(["approved", "approved", "declined"]),
            "amount": None if random.random() < 0.1 else Fraction(random.randrange(-2_000, 12_000, 25), 100), "time": time_ms - time_ms % 20}
