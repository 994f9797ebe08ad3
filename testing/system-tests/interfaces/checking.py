"""What the checkers share: violations, the check of progress, and the planting of anomalies."""

import json
import sys
from collections import Counter, defaultdict

from anomalies import plant_anomaly


def group_by(items, get_key):
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


class RecordChecker:
    def __init__(self, events):
        self.violations = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.events = group_by(events, lambda event: event["kind"])

    def require(self, condition, check, *evidence):
        if not condition:
            self.violations[check].append(evidence)

    def check_progress(self):
        self.require(self.events["finished"], "PROGRESS", "the record is incomplete")
        self.require(not self.events["client_failure"], "PROGRESS", self.events["client_failure"])
        for event in self.events["http_failure"]:
            self.require(event["status"] in (0, 409, 422, 429, 503, 504), "PROGRESS", event)
        # `trade bust` exits with 2 for a fill of a closed day, which the check of busts judges.
        for event in self.events["command_failure"]:
            self.require(event["exit_code"] == 1 or event["command"] == "trade", "PROGRESS", event)


def run_checker(checker_class, anomalies, usage):
    if len(sys.argv) != 2:
        sys.exit(usage)
    with open(sys.argv[1]) as record:
        events = [json.loads(line) for line in record]
    checker = checker_class(events)
    for check, evidence in checker.check_all().items():
        print(
            f"VIOLATED {check}, {len(evidence)} times:",
            *(str(each)[:900] for each in evidence[:4]),
            sep="\n  ",
        )
    print(json.dumps(checker.counts, sort_keys=True), flush=True)
    if checker.violations:
        return 1
    missed = []
    for name, (method, *mutation) in anomalies.items():
        mutant = checker_class(plant_anomaly(events, *mutation))
        getattr(mutant, method)()
        if not mutant.violations:
            missed.append(name)
    print(
        f"No violation. {len(anomalies) - len(missed)} of {len(anomalies)} planted anomalies reported.",
        *missed,
        sep="\n  ",
    )
    return 1 if missed else 0
