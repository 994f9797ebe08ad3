#!/usr/bin/env python3
"""Trades and reads through HTTP, FIX and the CLI, and records every answer.

docs/contributors/testing.md describes the run and its checker.
"""

import csv
import itertools
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from fix_initiator import FixInitiator, format_time
from recording import FINAL_RESULTS, INSTRUMENTS, Recording, join_threads, parse_address, run_recorder

# Just below the 64 firms that `rivanne record` uses in a cluster of default size.
FIRMS = list(range(39933, 39937))
ORDER_COLUMNS = (
    "firm client_order_id action instrument side type time_in_force price quantity original_client_order_id"
).split()
DRAIN_TIME_S = 15


class Recorder(Recording):
    def __init__(self, options):
        super().__init__(options, FIRMS)
        self.orders, self.accepted_orders = [], []
        self.settled_epoch = 0

    def create_request(self, interface):
        request: dict[str, Any] = {"client_order_id": f"{interface}-{next(self.request_numbers)}"}
        if self.accepted_orders and random.random() < 0.2:
            order = random.choice(self.accepted_orders[-100:])
            request |= {
                "action": "cancel",
                "firm": order["firm"],
                "instrument": order["instrument"],
            }
            request["original_client_order_id"] = order["client_order_id"]
            if interface == "fix":
                request["side"] = order["side"]
        else:
            request |= {
                "action": "new",
                "firm": random.choice(FIRMS),
                "instrument": random.choice(INSTRUMENTS),
            }
            request |= {
                "side": random.choice(["buy", "sell"]),
                "price": f"10.{random.randrange(12):02}",
            }
            request["quantity"] = random.randint(1, 100)
            self.orders.append(request)
        self.write_event("request", interface=interface, **request)
        return request

    def record_result(self, interface, request, answer):
        fields = {name: answer.get(name) or None for name in ("result", "reason", "order_id")}
        self.write_event(
            "result", interface=interface, client_order_id=request["client_order_id"], **fields
        )

    def submit_over_http(self, requests):
        """Retries until each result is final, except that it drops half of the first attempts' refusals."""
        for attempt in itertools.count():
            if len(requests) == 1:
                answers = [self.call_http("orders", requests[0])[1]]
            else:
                answers = self.call_http("orders/batch", {"requests": requests})[1].get(
                    "results", [{}] * len(requests)
                )
            undecided = []
            for request, answer in zip(requests, answers, strict=True):
                result = answer.get("result", "unknown")
                self.record_result("http", request, answer | {"result": result})
                if result == "accepted" and request["action"] == "new":
                    self.accepted_orders.append(request)
                if result not in FINAL_RESULTS and (
                    result == "unknown" or attempt > 0 or random.random() < 0.5
                ):
                    undecided.append(request)
            if not (requests := undecided):
                return
            time.sleep(0.1)

    def trade_over_http(self):
        while self.trading:
            if self.accepted_orders and random.random() < 0.2:
                self.submit_over_http([random.choice(self.accepted_orders)])
            self.submit_over_http(
                [self.create_request("http") for _ in range(random.choice([1, 1, 5]))]
            )
            time.sleep(0.05)

    def trade_over_cli(self):
        requests: list[dict[str, Any]] = []
        while self.trading or requests:
            requests = requests or [self.create_request("cli") for _ in range(60)]
            rows = [ORDER_COLUMNS] + [
                [str(request.get(name, "")) for name in ORDER_COLUMNS] for request in requests
            ]
            text = "".join(",".join(row) + "\n" for row in rows)
            exit_code, answers = self.run_command(
                "replay", "-", "--rate", 30, "--timeout", 3, stdin=text
            )
            for request, answer in zip(requests, answers):
                self.record_result("cli", request, answer)
                if answer["result"] == "accepted" and request["action"] == "new":
                    self.accepted_orders.append(request)
            if exit_code == 0:
                requests = []

    def start_fix_session(self, name, target, first_gateway):
        addresses = [parse_address(node["fix_address"]) for node in self.gateways]
        addresses = addresses[first_gateway:] + addresses[:first_gateway]
        sender = f"{name}-{next(self.request_numbers)}"

        def record_message(message):
            self.write_event("fix", session=name, message=message)

        session = FixInitiator(addresses, self.tls, self.token, sender, target, record_message)
        self.start_thread(session.run_forever)
        if not session.logged_on.wait(60):
            sys.exit(f"FIX session {name} did not log on within 60 s")
        return session

    def trade_over_fix(self, session):
        while self.trading:
            if session.logged_on.wait(0.1):
                request = self.create_request("fix")
                body = {
                    11: request["client_order_id"],
                    1: request["firm"],
                    55: request["instrument"],
                    60: format_time(),
                }
                body[54] = 2 if request["side"] == "sell" else 1
                if request["action"] == "new":
                    session.outbox.put(
                        ("D", body | {40: 2, 44: request["price"], 38: request["quantity"]})
                    )
                else:
                    session.outbox.put(("F", body | {41: request["original_client_order_id"]}))
            time.sleep(0.02)

    def query_order(self, order, is_final=False):
        sent_time = time.monotonic()
        status, answer = self.call_http(
            "orders", **{key: order[key] for key in ("firm", "client_order_id", "instrument")}
        )
        if status == 200:
            self.write_event(
                "query",
                client_order_id=order["client_order_id"],
                sent_time=sent_time,
                is_final=is_final,
                **answer,
            )
        return status == 200

    def query_recent_orders(self):
        while self.trading:
            if self.orders:
                self.query_order(random.choice(self.orders[-random.choice([10, 300, 100_000]) :]))
            time.sleep(0.02)

    def poll_fills(self, selection):
        """Ends with the last page of a pass that began after trading had ended."""
        cursor: dict[str, str] = {}
        is_last_pass = False
        while True:
            is_last_pass = is_last_pass or not self.reading
            status, page = self.call_http("fills", **selection, **cursor)
            if status == 200:
                self.write_event("fill_page", selection=selection, fills=page["fills"])
                cursor = {"cursor": page["next_cursor"]}
                if page["has_more"]:
                    continue
                if is_last_pass:
                    return
            time.sleep(0.3)

    def poll_http_statements(self):
        while self.reading:
            sent_time, first_epoch = time.monotonic(), random.randint(1, max(1, self.settled_epoch))
            status, answer = self.call_http(
                "statement", firm=random.choice(FIRMS), from_epoch=first_epoch
            )
            if status == 200:
                self.settled_epoch = answer["to_epoch"]
                self.write_event("statement", interface="http", sent_time=sent_time, **answer)
            time.sleep(0.3)

    def poll_cli_statements(self):
        while self.reading:
            time.sleep(1)
            firm, last_epoch = random.choice(FIRMS), max(1, self.settled_epoch)
            first_epoch = random.randint(1, last_epoch)
            exit_code, lines = self.run_command(
                "statement", "--firm", firm, "--from-epoch", first_epoch, "--to-epoch", last_epoch
            )
            if exit_code == 0:
                self.write_event(
                    "statement",
                    interface="cli",
                    firm=firm,
                    from_epoch=first_epoch,
                    to_epoch=last_epoch,
                    lines=lines,
                )

    def follow_command(self, kind, reader, *arguments):
        """Returns an event that is set at the command's first row."""
        process = subprocess.Popen(
            self.build_command(*arguments, "--follow"), stdout=subprocess.PIPE, text=True
        )
        self.followers.append(process)
        started = threading.Event()

        def record_rows():
            assert process.stdout is not None
            for row in csv.DictReader(process.stdout):
                self.write_event(kind, reader=reader, row=row)
                started.set()
            self.write_event("client_failure", cause=f"{arguments[0]} --follow exited")

        self.start_thread(record_rows)
        return started

    def read_final_state(self, book_arguments):
        def read_fills(instrument):
            exit_code, rows = self.run_command("fills", "--instrument", instrument)
            for row in rows:
                self.write_event("fill", reader="final", row=row)
            return exit_code == 0

        def query_final_order(order):
            for _ in range(20):
                if self.query_order(order, is_final=True):
                    return True
                time.sleep(0.5)
            return False

        exit_code, levels = self.run_command("book", *book_arguments)
        self.write_event("final_book", levels=levels)
        with ThreadPoolExecutor(8) as pool:
            return all(
                [
                    exit_code == 0,
                    *pool.map(read_fills, INSTRUMENTS),
                    *pool.map(query_final_order, self.orders),
                ]
            )

    def run_clients(self):
        self.write_event("started", version=1)
        book_arguments = [f"--instrument={instrument}" for instrument in INSTRUMENTS]
        for started in [
            self.follow_command("book", f"book-{n}", "book", "--timeout=30", *book_arguments)
            for n in range(3)
        ]:
            if not started.wait(60):
                sys.exit("book --follow printed no snapshot within 60 s")
        self.follow_command("fill", "follower", "fills", "--firm", FIRMS[0])
        self.start_fix_session("drop-copy", "RIVANNE-DROPCOPY", 1)
        sessions = [self.start_fix_session(f"order-entry-{n}", "RIVANNE", n) for n in range(2)]
        traders = [self.start_thread(self.trade_over_fix, session) for session in sessions]
        traders += map(
            self.start_thread,
            [self.trade_over_http] * 3 + [self.trade_over_cli] + [self.query_recent_orders] * 2,
        )
        readers = [
            self.start_thread(self.poll_http_statements),
            self.start_thread(self.poll_cli_statements),
        ]
        for selection in {"firm": FIRMS[1]}, {"firm": FIRMS[2], "instrument": INSTRUMENTS[0]}:
            readers.append(self.start_thread(self.poll_fills, selection))
        print("Recording", file=sys.stderr, flush=True)
        time.sleep(self.options.duration)
        self.trading = False
        all_stopped = join_threads(traders)
        time.sleep(DRAIN_TIME_S)
        self.reading = False
        if join_threads(readers) and self.read_final_state(book_arguments) and all_stopped:
            self.write_event("finished", followed_firm=FIRMS[0])


if __name__ == "__main__":
    run_recorder(Recorder, __doc__)
