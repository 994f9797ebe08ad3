#!/usr/bin/env python3
"""Checks a record of record_days.py, and then that each planted anomaly in it is reported.

Usage: check_days.py RECORD
"""

import math
import sys
from collections import Counter, defaultdict
from datetime import datetime
from decimal import Decimal
from fractions import Fraction

from anomalies import DAY_ANOMALIES
from checking import RecordChecker, group_by, run_checker
from session_model import Trade, find_auctions

SIGNS = {"buy": 1, "sell": -1}
BUSTED_TERMS = "price quantity buy_firm buy_client_order_id sell_firm sell_client_order_id".split()


def get_fill_key(row):
    return row["instrument"], int(row["sequence"])


def get_time(row):
    return datetime.fromisoformat(row["time"]).timestamp()


def get_value(row):
    return Decimal(row["price"]) * int(row["quantity"])


class DayChecker(RecordChecker):
    def __init__(self, events):
        super().__init__(events)
        self.answers = group_by(self.events["order"], lambda event: event["client_order_id"])
        self.orders = [each[0] | {"price": Decimal(each[0]["price"])} for each in self.answers.values()]
        self.accepted_orders = [order for order in self.orders if order["result"] == "accepted"]
        self.sessions = {event["day"]: event for event in self.events["session"]}
        self.days, self.busts, self.changes = map(self.get_rows, ("day", "bust", "change"))
        self.fills = [row | {"day": self.find_day(row["epoch"])} for row in self.get_rows("fill")]
        self.fill_by_key = {get_fill_key(fill): fill for fill in self.fills}
        self.busted_keys = {get_fill_key(bust) for bust in self.busts}

    def get_rows(self, kind):
        return [event["row"] for event in self.events[kind]]

    def find_day(self, epoch):
        return max(int(day["day"]) for day in self.days if int(day["first_epoch"]) <= int(epoch))

    def list_changes(self, change_type, instrument, last_day):
        return [
            change
            for change in self.get_rows("announcement")
            if (change["type"], change["instrument"]) == (change_type, instrument)
            and int(change["day"]) <= last_day
        ]

    def check_results(self):
        for answers in self.answers.values():
            results = {(each["reason"], each["order_id"], each["trading_day"]) for each in answers}
            self.require(len(results) == 1, "RESULTS", answers)
        for order in self.orders:
            self.counts[order["reason"] or "accepted"] += 1
            instrument, day = order["instrument"], order["trading_day"]
            session = self.sessions.get(day, {"set_time": math.inf})
            tick_sizes = ["0.01"] + [each["tick_size"] for each in self.list_changes("tick", instrument, day)]
            is_off_tick = order["price"] % Decimal(tick_sizes[-1]) != 0
            is_delisted = bool(self.list_changes("delist", instrument, day))
            is_possible = {
                None: not is_off_tick and not is_delisted,
                "price_off_tick": is_off_tick,
                "instrument_delisted": is_delisted,
                "instrument_halted": bool(self.list_changes("split", instrument, day)),
                "market_closed": order["sent_time"] < session["set_time"]
                or order["answer_time"] >= session["close"],
                "credit_limit": any(each["firm"] == order["firm"] for each in self.events["credit_limit"]),
            }
            self.require(is_possible.get(order["reason"]), "RESULTS", order)

    def check_sessions(self):
        orders = group_by(self.accepted_orders, lambda order: (order["instrument"], order["trading_day"]))
        fills = group_by(self.fills, lambda fill: (fill["instrument"], fill["day"]))
        for key in {*orders, *fills}:
            trades = [
                Trade(
                    fill["buy_client_order_id"],
                    fill["sell_client_order_id"],
                    Decimal(fill["price"]),
                    int(fill["quantity"]),
                    fill["aggressor_side"],
                )
                for fill in fills[key]
            ]
            session = self.sessions.get(key[1])
            orders[key].sort(key=lambda order: int(order["order_id"]))
            auctions = find_auctions(orders[key], trades, session is not None)
            self.require(auctions, "SESSIONS", key, "no phases explain the fills")
            if auctions and session:
                self.check_session_times(session, fills[key], *auctions)
        closed_days = [int(day["day"]) for day in self.days if day["state"] == "closed"]
        self.require(closed_days == list(self.sessions), "SESSIONS", "closed days", closed_days)
        self.counts["fill"] = len(self.fills)

    def check_session_times(self, session, fills, opening_count, closing_count):
        """A fault may delay a step, so only early ones are violations."""
        opening_fills, closing_fills = fills[:opening_count], fills[len(fills) - closing_count :]
        self.require(all(get_time(fill) >= session["open"] for fill in fills), "SESSIONS", session, fills[:1])
        # A day's only trades can be those of either auction.
        if 0 < closing_count < len(fills):
            self.require(get_time(closing_fills[0]) >= session["close"], "SESSIONS", closing_fills[0])
        for name, auction_fills in ("opening", opening_fills), ("closing", closing_fills):
            self.require(len({fill["epoch"] for fill in auction_fills}) <= 1, "SESSIONS", auction_fills)
            self.counts[f"{name} auction"] += bool(auction_fills)

    def check_closing_prices(self):
        for event in self.events["closing_prices"]:
            actual = {row["instrument"]: row["closing_price"] for row in event["rows"]}
            expected = {
                fill["instrument"]: fill["price"]
                for key, fill in self.fill_by_key.items()
                if fill["day"] == event["day"] and key not in self.busted_keys
            }
            self.require(expected.items() <= actual.items(), "CLOSING_PRICES", event["day"], expected)

    def check_busts(self):
        busts = group_by(self.busts, get_fill_key)
        answers = group_by(self.events["bust_answer"], get_fill_key)
        for key in {*busts, *answers}:
            fill = self.fill_by_key[key]
            self.require(len(busts[key]) <= 1 and answers[key], "BUSTS", busts[key])
            for answer in answers[key]:
                self.require((answer["rows"] or []) == busts[key], "BUSTS", answer, busts[key])
                close_time = self.sessions.get(fill["day"], {"day_close": math.inf})["day_close"]
                self.require(answer["rows"] or answer["answer_time"] >= close_time, "BUSTS", answer)
            for bust in busts[key]:
                is_later = int(bust["bust_epoch"]) > int(fill["epoch"])
                self.require(is_later and self.find_day(bust["bust_epoch"]) == fill["day"], "BUSTS", bust)
                self.require(all(bust[name] == fill[name] for name in BUSTED_TERMS), "BUSTS", bust, fill)
        for finished in self.events["finished"]:
            for name, rows in ("fills", self.fills), ("busts", self.busts):
                actual = Counter(get_fill_key(row) for page in self.events["fill_page"] for row in page[name])
                expected = Counter(map(get_fill_key, self.select_sides(rows, finished["polled_firm"])))
                self.require(actual == expected, "HTTP_FILLS", name, actual - expected, expected - actual)
        self.counts["bust"] = len(self.busts)

    @staticmethod
    def select_sides(rows, firm):
        return [row | {"side": side} for row in rows for side in SIGNS if row[f"{side}_firm"] == str(firm)]

    def check_credit_limits(self):
        """No order is cancelled and the firm with a net limit only buys, so only busts lower an exposure."""
        lowest_price = min(order["price"] for order in self.orders)
        for limit in self.events["credit_limit"]:
            firm_orders = [order for order in self.orders if order["firm"] == limit["firm"]]
            for day, orders in group_by(firm_orders, lambda order: order["trading_day"]).items():
                accepted = [order for order in orders if order["result"] == "accepted"]
                busts = [bust for bust in self.busts if self.find_day(bust["bust_epoch"]) == day]
                quantity = sum(order["quantity"] for order in accepted)
                quantity -= sum(int(bust["quantity"]) for bust in self.select_sides(busts, limit["firm"]))
                self.require(quantity * lowest_price <= Decimal(limit["bound"]), "CREDIT", limit, day)
                for order in (each for each in orders if each["reason"] == "credit_limit"):
                    # The margin covers this order and the reservations of others.
                    value = sum(
                        get_value(each) for each in accepted if each["sent_time"] < order["answer_time"]
                    )
                    self.require(value > limit["limit"] / 2, "CREDIT", "rejected too early", order, value)

    def check_credit_usage(self):
        day = int(self.days[-1]["day"])
        for usage in self.events["credit_usage"]:
            fills = self.select_sides([fill for fill in self.fills if fill["day"] == day], usage["firm"])
            traded, resting = ({side: Decimal(0) for side in SIGNS} for _ in range(2))
            filled: Counter[str] = Counter()
            for fill in fills:
                filled[fill[f"{fill['side']}_client_order_id"]] += int(fill["quantity"])
                traded[fill["side"]] += 0 if get_fill_key(fill) in self.busted_keys else get_value(fill)
            for order in self.accepted_orders:
                if (order["firm"], order["trading_day"]) == (usage["firm"], day):
                    remaining_quantity = order["quantity"] - filled[order["client_order_id"]]
                    resting[order["side"]] += order["price"] * remaining_quantity
            expected = {
                "gross_exposure": sum(traded.values()) + sum(resting.values()),
                "long_exposure": traded["buy"] - traded["sell"] + resting["buy"],
                "short_exposure": traded["sell"] - traded["buy"] + resting["sell"],
            }
            self.require(all(Decimal(usage[name]) == expected[name] for name in expected), "CREDIT", usage)

    def check_changes(self):
        def list_terms(rows):
            return sorted(list((row | {"state": "", "epoch": ""}).values()) for row in rows)

        self.require(list_terms(self.changes) == list_terms(self.get_rows("announcement")), "CHANGES")
        for change in self.changes:
            self.require(change["state"] == "applied", "CHANGES", change)
            if change["type"] == "split":
                epochs = [
                    int(fill["epoch"])
                    for fill in self.fills
                    if (fill["instrument"], fill["day"]) == (change["instrument"], int(change["day"]))
                ]
                is_in_day = self.find_day(change["epoch"]) == int(change["day"])
                self.require(is_in_day and int(change["epoch"]) <= min(epochs, default=math.inf), "CHANGES")
            self.counts[change["type"]] += 1

    def compute_nets(self):
        """Returns each epoch's changes by firm and asset."""
        nets: dict[int, dict[tuple[int, str], Decimal]] = defaultdict(lambda: defaultdict(Decimal))
        for rows, epoch_column, direction in (self.fills, "epoch", 1), (self.busts, "bust_epoch", -1):
            for row in rows:
                for side, sign in SIGNS.items():
                    changes, firm = nets[int(row[epoch_column])], int(row[f"{side}_firm"])
                    changes[firm, row["instrument"]] += direction * sign * int(row["quantity"])
                    changes[firm, "CASH"] -= direction * sign * get_value(row)
        splits = [change for change in self.changes if change["type"] == "split"]
        for split in sorted(splits, key=lambda change: int(change["day"])):
            positions: Counter[int] = Counter()
            for epoch in (each for each in nets if self.find_day(each) < int(split["day"])):
                for (firm, asset), change in nets[epoch].items():
                    positions[firm] += int(change) if asset == split["instrument"] else 0
            ratio = Fraction(int(split["new_shares"]), int(split["old_shares"]))
            for firm, position in positions.items():
                difference = math.trunc(position * ratio) - position
                nets[int(split["epoch"])][firm, split["instrument"]] += difference
                nets[int(split["epoch"])][int(split["venue_account"]), split["instrument"]] -= difference
        return nets

    def check_feed(self):
        nets = self.compute_nets()
        last_epochs = {int(day["last_epoch"]) for day in self.days if day["last_epoch"]}
        streams = group_by(self.events["epoch"], lambda event: event["reader"])
        self.require(len(streams) == 2, "FEED", "readers", list(streams))
        for reader, epochs in streams.items():
            numbers = [epoch["epoch"] for epoch in epochs]
            is_complete = numbers == list(range(1, len(epochs) + 1)) and numbers[-1] >= max(nets)
            self.require(is_complete, "FEED", reader, "gap or repeat")
            for epoch in epochs:
                number = epoch["epoch"]
                actual = sorted(
                    ((row["firm"], row["asset"]), Decimal(row["change"])) for row in epoch["rows"]
                )
                expected = sorted(item for item in nets.get(number, {}).items() if item[1])
                self.require(actual == expected, "FEED", epoch, expected)
                received = epoch["received_row_count"], epoch["received_hash"]
                self.require((epoch["row_count"], epoch["hash"]) == received, "FEED", epoch)
                day = self.find_day(number), number in last_epochs
                self.require((epoch["day"], epoch["end_of_day"]) == day, "FEED", epoch, day)
            self.counts[f"{reader} epoch"] = len(epochs)

    def check_all(self):
        self.check_progress()
        self.check_results()
        self.check_sessions()
        self.check_closing_prices()
        self.check_busts()
        self.check_credit_limits()
        self.check_credit_usage()
        self.check_changes()
        self.check_feed()
        return self.violations


if __name__ == "__main__":
    sys.exit(run_checker(DayChecker, DAY_ANOMALIES, __doc__))
