#!/usr/bin/env python3
"""Trades over HTTP through scheduled days with auctions, credit limits, busts and instrument changes.

It reads the feed meanwhile, and records every answer. See docs/contributors/testing.md."""

import hashlib
import json
import math
import random
import subprocess
import sys
import tempfile
import time

from recording import FINAL_RESULTS, INSTRUMENTS, Recording, join_threads, run_recorder

FIRMS = list(range(39932, 39937))
VENUE_ACCOUNT, GROSS_LIMITED_FIRM, BUYING_FIRM, POLLED_FIRM = FIRMS[:4]
CREDIT_LIMIT = 20_000
PRICES = [f"10.{cents:02}" for cents in range(11)]
# Seconds from the start of a session.
SESSION_STEPS = {"opening_auction": 0, "open": 12, "closing_auction": 24, "close": 31, "day_close": 34}
CONTINUOUS_TIME_S = 10
EPOCHS_FOR_EACH_FOLLOWER = 150


class DayRecorder(Recording):
    def __init__(self, options):
        super().__init__(options, FIRMS)
        self.polled_fills = []
        self.last_epoch = math.inf

    def retry_command(self, *arguments):
        """Returns the rows, or None if the command refuses its input."""
        while True:
            exit_code, rows = self.run_command(*arguments)
            if exit_code != 1:
                return rows if exit_code == 0 else None
            time.sleep(0.5)

    def retry_read(self, path, **parameters):
        while True:
            status, answer = self.call_http(path, **parameters)
            if status == 200:
                return answer
            time.sleep(0.2)

    def submit_order(self, order):
        sent_time = time.time()
        while (answer := self.call_http("orders", order)[1]).get("result") not in FINAL_RESULTS:
            time.sleep(0.1)
        self.write_event("order", sent_time=sent_time, answer_time=time.time(), **order | answer)

    def trade(self, firm):
        orders = []
        while self.trading:
            orders.append(
                {
                    "firm": firm,
                    "client_order_id": str(next(self.request_numbers)),
                    "instrument": random.choice(INSTRUMENTS),
                    "side": "buy" if firm == BUYING_FIRM else random.choice(["buy", "sell"]),
                    "price": random.choice(PRICES),
                    "quantity": random.randint(1, 100),
                }
            )
            self.submit_order(orders[-1])
            if random.random() < 0.1:
                self.submit_order(random.choice(orders))
            time.sleep(0.05)

    def bust_fills(self):
        """Busts recent fills, and sometimes repeats a bust or names a fill of any day."""
        chosen_fills: list[dict] = []
        while self.trading:
            time.sleep(0.3)
            if self.polled_fills:
                candidates = random.choice([self.polled_fills[-20:]] * 3 + [self.polled_fills, chosen_fills])
                chosen_fills.append(random.choice(candidates or self.polled_fills))
                fill = {name: chosen_fills[-1][name] for name in ("instrument", "sequence")}
                options = [f"--{name}={value}" for name, value in fill.items()]
                rows = self.retry_command("trade", "bust", "--reason=test", *options)
                self.write_event("bust_answer", answer_time=time.time(), rows=rows, **fill)

    def poll_fills(self):
        cursor: dict[str, str] = {}
        while True:
            is_last_pass = not self.reading
            page = self.retry_read("fills", firm=POLLED_FIRM, **cursor)
            self.write_event("fill_page", **page)
            self.polled_fills += page["fills"]
            cursor = {"cursor": page["next_cursor"]}
            if not page["has_more"]:
                if is_last_pass:
                    return
                time.sleep(0.3)

    def record_epoch(self, reader, epoch):
        """Keeps the rows of FIRMS, and the count and hash of all rows. Returns where to resume."""
        rows = epoch["rows"]
        text = "".join(f"{epoch['epoch']}\t{row['firm']}\t{row['asset']}\t{row['change']}\n" for row in rows)
        self.write_event(
            "epoch",
            reader=reader,
            received_row_count=len(rows),
            received_hash=hashlib.sha256(text.encode()).hexdigest(),
            **epoch | {"rows": [row for row in rows if row["firm"] in FIRMS]},
        )
        return {"from_epoch": epoch["epoch"] + 1, "history_id": epoch["history_id"]}

    def read_feed_over_http(self):
        position = {"from_epoch": 1}
        while position["from_epoch"] <= self.last_epoch:
            for epoch in self.retry_read("nets", wait_ms=2000, **position)["epochs"]:
                position = self.record_epoch("http", epoch)

    def read_feed_over_cli(self):
        position = {"from_epoch": 1}
        while position["from_epoch"] <= self.last_epoch:
            position["to_epoch"] = position["from_epoch"] + EPOCHS_FOR_EACH_FOLLOWER
            options = [f"--{name.replace('_', '-')}={value}" for name, value in position.items()]
            command = [self.options.rivanne, "nets", "--follow", "--format=json", *options]
            process = subprocess.Popen([*command, "--cluster", self.options.cluster], stdout=subprocess.PIPE)
            self.followers.append(process)
            for line in process.stdout or ():
                position = self.record_epoch("cli", json.loads(line))
            if process.wait() != 0:
                raise RuntimeError(f"nets --follow exited with {process.returncode}")

    def set_credit_limits(self):
        for firm, option, cap in (
            (GROSS_LIMITED_FIRM, "--max-gross-exposure", 1500),
            (BUYING_FIRM, "--max-net-exposure", "0.0001"),
        ):
            rows = self.retry_command("firm", "limit", firm, option, CREDIT_LIMIT, "--shard-cap", cap)
            bound = next(row["value"] for row in rows if row["control"].endswith("_bound"))
            self.write_event("credit_limit", firm=firm, limit=CREDIT_LIMIT, bound=bound)

    def announce_changes(self, day):
        ratio, tick_size = ("3:2", "0.05") if day % 2 == 0 else ("1:7", "0.02")
        changes = [
            ("split", *INSTRUMENTS[:2], "--ratio", ratio, "--venue-account", VENUE_ACCOUNT),
            ("tick", INSTRUMENTS[2], "--tick-size", tick_size),
        ] + [("delist", INSTRUMENTS[3])] * (day == 3)
        for change in changes:
            for row in self.retry_command("instrument", *change, "--day", day, "--id", f"notice-{day}"):
                self.write_event("announcement", row=row)

    def start_session(self, day):
        times = {step: int(time.time()) + offset_s for step, offset_s in SESSION_STEPS.items()}
        # A session lies within one local day, so the time zone is one in which it is about noon.
        zone_hours = 12 - time.gmtime().tm_hour
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
            file.write(f'time_zone = "{zone_hours:+03}:00"\nweekdays = "mon-sun"\nrandom_end_seconds = 1\n')
            for step, step_time in times.items():
                file.write(time.strftime(f"{step} = %H:%M:%S\n", time.gmtime(step_time + 3600 * zone_hours)))
            file.flush()
            command = [self.options.rivanne, "schedule", "set", file.name, "--cluster", self.options.cluster]
            while (exit_code := subprocess.run(command, capture_output=True).returncode) != 0:
                self.write_event("command_failure", command="schedule", exit_code=exit_code)
        self.write_event("session", day=day, set_time=time.time(), **times)

    def run_days(self):
        """Runs scheduled days for the duration, and then part of a day without a schedule."""
        end_time, day = time.monotonic() + self.options.duration, 1
        self.announce_changes(day + 1)
        self.start_session(day)
        traders = [self.start_thread(self.trade, firm) for firm in FIRMS[1:] + FIRMS[1:]]
        traders.append(self.start_thread(self.bust_fills))
        print("Recording", file=sys.stderr, flush=True)
        while True:
            while self.retry_read("trading-day")["trading_day"] == day:
                time.sleep(0.2)
            self.write_event("closing_prices", day=day, rows=self.retry_command("day", "prices", day))
            day += 1
            if time.monotonic() + SESSION_STEPS["day_close"] > end_time:
                break
            self.announce_changes(day + 1)
            self.start_session(day)
        command = [self.options.rivanne, "schedule", "clear", "--cluster", self.options.cluster]
        while subprocess.run(command, capture_output=True).returncode == 1:
            time.sleep(0.5)
        time.sleep(CONTINUOUS_TIME_S)
        self.trading = False
        return join_threads(traders)

    def read_final_state(self):
        for instrument in INSTRUMENTS:
            for row in self.retry_command("fills", "--instrument", instrument):
                self.write_event("fill", row=row)
        for kind, *command in ("bust", "trade", "list"), ("change", "instrument", "changes"), ("day", "day"):
            for row in self.retry_command(*command):
                self.write_event(kind, row=row)
        for firm in GROSS_LIMITED_FIRM, BUYING_FIRM:
            self.write_event("credit_usage", **self.retry_read("credit", firm=firm))

    def run_clients(self):
        self.set_credit_limits()
        read_functions = self.poll_fills, self.read_feed_over_http, self.read_feed_over_cli
        readers = [self.start_thread(function) for function in read_functions]
        all_stopped = self.run_days()
        self.read_final_state()
        # Settlement trails by at most 100 epochs.
        self.last_epoch = self.retry_read("statement", firm=POLLED_FIRM)["to_epoch"] + 101
        self.reading = False
        if join_threads(readers) and all_stopped:
            self.write_event("finished", last_epoch=self.last_epoch, polled_firm=POLLED_FIRM)


if __name__ == "__main__":
    run_recorder(DayRecorder, __doc__)
