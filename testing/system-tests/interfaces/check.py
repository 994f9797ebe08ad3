#!/usr/bin/env python3
"""Checks a record of record.py, and then that each planted anomaly in it is reported.

Usage: check.py RECORD
"""

import sys
from collections import Counter, defaultdict
from decimal import Decimal

from anomalies import ANOMALIES
from checking import RecordChecker, group_by, run_checker

SIDES = ("buy", "sell")
# Quantities by side and price.
Book = dict[tuple[str, Decimal], int]


def parse_fix_result(message):
    """Returns the result that message gives the request with its ClOrdID, or None."""
    message_type, text = message["35"], message.get("58", "")
    if message_type in "9j" or message.get("150") == "8":
        return next(
            (word for word in ("busy", "unavailable", "unknown") if text.startswith(word)),
            "rejected",
        )
    if message.get("150") == "0" or message.get("150") == "4" and "41" in message:
        return "accepted"
    if message.get("150") == "I":
        return "rejected" if message["39"] == "8" else "accepted"
    return None


class Checker(RecordChecker):
    """The fills and order states that were read after the last fault are the reference for all answers."""

    def __init__(self, events):
        super().__init__(events)
        self.requests = {event["client_order_id"]: event for event in self.events["request"]}
        self.orders = {
            key: request for key, request in self.requests.items() if request["action"] == "new"
        }
        self.fills = [event["row"] for event in self.events["fill"] if event["reader"] == "final"]
        self.final_states = {
            event["client_order_id"]: state
            for event in self.events["query"]
            for state in event["orders"]
            if event["is_final"] and state["status"] != "rejected"
        }
        # (instrument, sequence, side, firm, client order ID, epoch, price, quantity)
        self.executions = [
            (
                fill["instrument"],
                int(fill["sequence"]),
                side,
                int(fill[f"{side}_firm"]),
                fill[f"{side}_client_order_id"],
            )
            + (int(fill["epoch"]), Decimal(fill["price"]), int(fill["quantity"]))
            for fill in self.fills
            for side in SIDES
        ]
        self.results = group_by(self.events["result"], lambda event: event["client_order_id"])
        for event in self.events["fix"]:
            message = event["message"]
            if result := parse_fix_result(message):
                answer = {
                    "interface": "fix",
                    "time": event["time"],
                    "result": result,
                    "order_id": message.get("37"),
                }
                self.results[message.get("11") or message.get("379")].append(answer)

    def require_executions(self, actual, expected, check, reader):
        difference = (Counter(actual) - Counter(expected)) + (Counter(expected) - Counter(actual))
        self.require(
            expected and not difference,
            check,
            reader,
            len(actual),
            len(expected),
            list(difference)[:3],
        )
        for executions in group_by(actual, lambda execution: execution[0]).values():
            sequences = [execution[1] for execution in executions]
            self.require(sequences == sorted(sequences), check, reader, "out of order")

    def check_results(self):
        for key, request in self.requests.items():
            answers, state = self.results[key], self.final_states.get(key)
            results = {answer["result"] for answer in answers}
            self.counts.update(f"{request['interface']} request {result}" for result in results)
            is_decided = results & {"accepted", "rejected"}
            self.require(
                is_decided or results and "unknown" not in results,
                "PROGRESS",
                "unanswered",
                request,
            )
            self.require(len(is_decided) < 2, "RESULTS", request, answers)
            if request["action"] == "new":
                order_ids = {
                    answer["order_id"] for answer in answers if answer["result"] == "accepted"
                }
                self.require(
                    order_ids == ({state["order_id"]} if state else set()),
                    "RESULTS",
                    request,
                    answers,
                    state,
                )
                own_results = {
                    answer["result"]
                    for answer in answers
                    if answer["interface"] == request["interface"]
                }
                self.require(
                    not state or "accepted" in own_results,
                    "RESULTS",
                    "applied although refused",
                    request,
                )
                # The initiators never repeat a refused order.
                is_refused = request["interface"] == "fix" and own_results & {"busy", "unavailable"}
                self.require(
                    not (state and is_refused), "RESULTS", "applied although refused", request
                )
            elif "accepted" in results:
                target = self.final_states.get(request["original_client_order_id"], {})
                self.require(target.get("status") == "cancelled", "RESULTS", request, target)

    def check_fills(self):
        fills_by_instrument = group_by(self.fills, lambda fill: fill["instrument"])
        for instrument, fills in fills_by_instrument.items():
            self.require(
                [int(fill["sequence"]) for fill in fills] == list(range(1, len(fills) + 1)),
                "FILLS",
                instrument,
            )
        filled: Counter[str] = Counter()
        for instrument, _, side, firm, key, _, price, quantity in self.executions:
            filled[key] += quantity
            order = self.orders[key]
            improvement = (Decimal(order["price"]) - price) * (1 if side == "buy" else -1)
            is_same_order = (instrument, side, firm) == (
                order["instrument"],
                order["side"],
                order["firm"],
            )
            self.require(is_same_order and improvement >= 0, "FILLS", order, price)
        for key, order in self.orders.items():
            quantity = self.final_states.get(key, {}).get("filled_quantity", 0)
            self.require(
                filled[key] == quantity <= order["quantity"], "FILLS", order, filled[key], quantity
            )
        for finished in self.events["finished"]:
            firm_text = str(finished["followed_firm"])
            expected = [
                fill for fill in self.fills if firm_text in (fill["buy_firm"], fill["sell_firm"])
            ]
            actual = [
                event["row"] for event in self.events["fill"] if event["reader"] == "follower"
            ]
            for fills in actual, expected:
                fills.sort(key=lambda fill: fill["instrument"])
            self.require(
                expected and actual == expected,
                "FILLS",
                "fills --follow",
                len(actual),
                len(expected),
            )
        self.counts["fill"] = len(self.fills)

    def check_queries(self):
        observations = defaultdict(list)
        for event in self.events["fix"]:
            if event["message"].get("150") == "F":
                observations[event["message"]["11"]].append(
                    (event["time"], int(event["message"]["14"]))
                )
        for event in self.events["query"]:
            key = event["client_order_id"]
            known = observations[key] + [
                (each["time"], 0) for each in self.results[key] if each["result"] == "accepted"
            ]
            minimum = max(
                (quantity for time, quantity in known if time < event["sent_time"]), default=None
            )
            states = [state for state in event["orders"] if state["status"] != "rejected"]
            self.require(
                len(states) == 1 or minimum is None and not states, "QUERIES", event, minimum
            )
            for state in states:
                final = self.final_states.get(key, {})
                is_current = (
                    (minimum or 0) <= state["filled_quantity"] <= final.get("filled_quantity", -1)
                )
                self.require(
                    is_current and state["order_id"] == final["order_id"],
                    "QUERIES",
                    event,
                    minimum,
                    final,
                )
                observations[key].append((event["time"], state["filled_quantity"]))
            self.counts["query"] += 1

    def check_fill_pages(self):
        for reader, pages in group_by(
            self.events["fill_page"], lambda page: str(page["selection"])
        ).items():
            firm, instrument = pages[0]["selection"]["firm"], pages[0]["selection"].get(
                "instrument"
            )
            actual = [
                (fill["instrument"], fill["sequence"], fill["side"], firm, fill["client_order_id"])
                + (fill["epoch"], Decimal(fill["price"]), fill["quantity"])
                for page in pages
                for fill in page["fills"]
            ]
            expected = [
                each
                for each in self.executions
                if each[3] == firm and instrument in (None, each[0])
            ]
            self.require_executions(actual, expected, "HTTP_FILLS", reader)
            self.counts["page of fills"] += len(pages)

    def check_fix_session(self, session, messages):
        """Returns each instrument's ExecIDs in order."""
        reports: dict[str, dict[str, str]] = {}
        totals: dict[str, tuple[int, Decimal]] = defaultdict(lambda: (0, Decimal(0)))
        executions = []
        for message in messages:
            self.require(message["35"] not in ("3", "sequence_too_low"), "FIX", session, message)
            self.counts["fix logon"] += message["35"] == "A"
            if message.get("150", "8") in "8I":
                continue
            if first := reports.get(message["17"]):
                is_equal = all(
                    first.get(tag) == message.get(tag)
                    for tag in "150 39 37 14 151 6 31 32 527 625".split()
                )
                self.require(
                    is_equal and message.get("97") == "Y", "FIX", session, "repeat", first, message
                )
                self.counts["fix repeated report"] += 1
                continue
            reports[message["17"]] = message
            quantity, value = totals[message["37"]]
            if message["150"] == "F":
                last_price, last_quantity = Decimal(message["31"]), int(message["32"])
                quantity, value = totals[message["37"]] = (
                    quantity + last_quantity,
                    value + last_price * last_quantity,
                )
                executions.append(
                    (
                        message["55"],
                        int(message["527"]),
                        SIDES[int(message["54"]) - 1],
                        int(message["1"]),
                        message["11"],
                    )
                    + (int(message["625"]), last_price, last_quantity)
                )
            leaves = int(message["38"]) - quantity if message["150"] in "0F" else 0
            price_error = abs(Decimal(message["6"]) - value / (quantity or 1))
            is_exact = (int(message["14"]), int(message["151"])) == (
                quantity,
                leaves,
            ) and price_error <= Decimal("5e-9")
            self.require(is_exact, "FIX", session, "totals", message, quantity, value)
        self.require_executions(executions, self.executions, "FIX", session)
        for report_types, statuses in ("0", ("live", "filled", "cancelled")), (
            "4C",
            ("cancelled",),
        ):
            actual = sorted(
                report["37"] for report in reports.values() if report["150"] in report_types
            )
            expected = sorted(
                state["order_id"]
                for state in self.final_states.values()
                if state["status"] in statuses
            )
            self.require(
                actual == expected,
                "FIX",
                session,
                f"ExecType {report_types}",
                len(actual),
                len(expected),
            )
        self.counts["fix report"] += len(reports)
        return group_by(reports, lambda execution_id: reports[execution_id]["55"])

    def check_fix(self):
        sessions = group_by(self.events["fix"], lambda event: event["session"])
        streams = [
            self.check_fix_session(name, [each["message"] for each in events])
            for name, events in sessions.items()
        ]
        self.require(
            len(streams) > 1 and all(stream == streams[0] for stream in streams),
            "FIX",
            "sessions differ",
        )

    def check_book_stream(self, name, rows, book_hashes):
        """Returns the last book. book_hashes holds what earlier readers had at each sequence."""
        book: Book = {}
        sequence, in_snapshot = 0, False
        changes = [row for row in rows if row["event"] != "trade"]
        for row, next_row in zip(changes, changes[1:] + [None]):
            row_sequence = int(row["sequence"])
            if row["event"] == "clear":
                self.require(row_sequence >= sequence, "MARKET_DATA", name, "older snapshot", row)
                self.counts["book snapshot"] += 1
                book, in_snapshot = {}, True
            else:
                in_snapshot = in_snapshot and row_sequence == sequence
                self.require(
                    in_snapshot or row_sequence == sequence + 1, "MARKET_DATA", name, "gap", row
                )
                book[row["side"], Decimal(row["price"])] = int(row["quantity"])
                book = {level: quantity for level, quantity in book.items() if quantity}
            sequence = row_sequence
            if (
                not next_row
                or next_row["event"] == "clear"
                or next_row["sequence"] != row["sequence"]
            ):
                book_hash = hash(frozenset(book.items()))
                expected_hash = book_hashes.setdefault((row["instrument"], sequence), book_hash)
                self.require(book_hash == expected_hash, "MARKET_DATA", name, "readers differ", row)
                bids, asks = (
                    [price for level_side, price in book if level_side == side] for side in SIDES
                )
                self.require(
                    not bids or not asks or max(bids) < min(asks),
                    "MARKET_DATA",
                    name,
                    "crossed",
                    row,
                )
        return book

    def check_market_data(self):
        live_books: dict[str, Book] = defaultdict(Counter)
        final_books: dict[str, Book] = defaultdict(Counter)
        book_hashes: dict[tuple[str, int], int] = {}
        for key, state in self.final_states.items():
            if state["status"] == "live":
                order = self.orders[key]
                level = order["side"], Decimal(order["price"])
                live_books[order["instrument"]][level] += (
                    order["quantity"] - state["filled_quantity"]
                )
        for row in (row for event in self.events["final_book"] for row in event["levels"]):
            final_books[row["instrument"]][row["side"], Decimal(row["price"])] = int(
                row["quantity"]
            )
        self.require(
            final_books == live_books, "MARKET_DATA", "the final book differs from the live orders"
        )
        for name, events in group_by(
            self.events["book"], lambda event: (event["reader"], event["row"]["instrument"])
        ).items():
            rows, instrument = [event["row"] for event in events], name[1]
            last_book = self.check_book_stream(name, rows, book_hashes)
            self.require(
                last_book == dict(live_books[instrument]), "MARKET_DATA", name, "last book"
            )
            actual = [
                (row["sequence"], row["side"], row["price"], row["quantity"])
                for row in rows
                if row["event"] == "trade"
            ]
            fills = [fill for fill in self.fills if fill["instrument"] == instrument]
            expected = [
                (fill["sequence"], fill["aggressor_side"], fill["price"], fill["quantity"])
                for fill in fills
            ]
            self.require(
                actual == expected, "MARKET_DATA", name, "trades", len(actual), len(expected)
            )
            self.counts["market data event"] += len(rows)

    def check_statements(self):
        executions_by_firm = group_by(self.executions, lambda execution: execution[3])
        for event in self.events["statement"]:
            opening: dict[str, Decimal] = defaultdict(Decimal)
            closing: dict[str, Decimal] = defaultdict(Decimal)
            for instrument, _, side, _, _, epoch, price, quantity in executions_by_firm[
                event["firm"]
            ]:
                position = quantity if side == "buy" else -quantity
                for balances, last_epoch in (opening, event["from_epoch"] - 1), (
                    closing,
                    event["to_epoch"],
                ):
                    if epoch <= last_epoch:
                        balances[instrument] += position
                        balances["CASH"] -= position * price
            assets = [asset for asset in closing if opening[asset] or closing[asset]]
            expected = sorted(
                (asset, opening[asset], closing[asset] - opening[asset], closing[asset])
                for asset in assets
            )
            columns = ("opening", "change", "closing")
            actual = sorted(
                (line["asset"], *(Decimal(line[name]) for name in columns))
                for line in event["lines"]
            )
            self.require(actual == expected, "STATEMENTS", event, expected)
            self.counts[f"{event['interface']} statement"] += 1

    def check_all(self):
        self.check_progress()
        self.check_results()
        self.check_fills()
        self.check_queries()
        self.check_fill_pages()
        self.check_fix()
        self.check_market_data()
        self.check_statements()
        return self.violations


if __name__ == "__main__":
    sys.exit(run_checker(Checker, ANOMALIES, __doc__))
