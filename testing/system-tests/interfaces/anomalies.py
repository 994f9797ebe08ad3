"""Changes of one event in a correct record, each of which a check must report."""

import copy


def drop_event(event):
    return []


def repeat_event(event):
    return [event, event]


def set_field(*path, value):
    def change_event(event):
        parent = event = copy.deepcopy(event)
        for key in path[:-1]:
            parent = parent[key]
        parent[path[-1]] = value
        return [event]

    return change_event


def is_acceptance(event):
    return event["result"] == "accepted"


def is_copied_trade(event):
    return (
        event["session"] == "drop-copy"
        and event["message"].get("150") == "F"
        and "97" not in event["message"]
    )


def is_filled_query(event):
    return event["is_final"] and any(state["filled_quantity"] for state in event["orders"])


def is_level(event):
    return event["row"]["event"] == "level"


def add_rejection(event):
    return [event, event | {"result": "rejected"}]


# Name: (method of Checker, kind of event, selector, mutation)
ANOMALIES = {
    "incomplete record": ("check_progress", "finished", bool, drop_event),
    "retry with another result": ("check_results", "result", is_acceptance, add_rejection),
    "lost order": ("check_results", "query", is_filled_query, set_field("orders", value=[])),
    "second order ID": (
        "check_results",
        "query",
        is_filled_query,
        set_field("orders", 0, "order_id", value="1"),
    ),
    "stale query": (
        "check_queries",
        "query",
        is_filled_query,
        set_field("orders", 0, "filled_quantity", value=0),
    ),
    "lost fill": ("check_fills", "fill", lambda event: event["reader"] == "final", drop_event),
    "fill followed twice": (
        "check_fills",
        "fill",
        lambda event: event["reader"] == "follower",
        repeat_event,
    ),
    "lost page": ("check_fill_pages", "fill_page", lambda event: event["fills"], drop_event),
    "repeated page": ("check_fill_pages", "fill_page", lambda event: event["fills"], repeat_event),
    "lost drop copy": ("check_fix", "fix", is_copied_trade, drop_event),
    "repeat without PossResend": ("check_fix", "fix", is_copied_trade, repeat_event),
    "wrong CumQty": ("check_fix", "fix", is_copied_trade, set_field("message", "14", value="0")),
    "wrong epoch": ("check_fix", "fix", is_copied_trade, set_field("message", "625", value="0")),
    "lost trade": (
        "check_market_data",
        "book",
        lambda event: event["row"]["event"] == "trade",
        drop_event,
    ),
    "lost level": ("check_market_data", "book", is_level, drop_event),
    "wrong level": (
        "check_market_data",
        "book",
        is_level,
        set_field("row", "quantity", value="999999"),
    ),
    "wrong balance": (
        "check_statements",
        "statement",
        lambda event: event["lines"],
        set_field("lines", 0, "closing", value="0.001"),
    ),
}


def is_auction_fill(event):
    return not event["row"]["aggressor_side"]


def is_split(event):
    return event["row"]["type"] == "split"


def has_reason(reason):
    return lambda event: event["reason"] == reason


def add_second_order(event):
    return [event, event | {"order_id": "1"}]


def reject_as_first_order(event):
    return [event | {"client_order_id": "first", "answer_time": 0}, event]


def postpone_step(step):
    return lambda event: [event | {step: event[step] + 600}]


def clear_prices(event):
    return [event | {"rows": [row | {"closing_price": "1.0000"} for row in event["rows"]]}]


# Name: (method of DayChecker, kind of event, selector, mutation)
DAY_ANOMALIES = {
    "retry with another order ID": ("check_results", "order", is_acceptance, add_second_order),
    "order off the new tick": (
        "check_results",
        "order",
        has_reason("price_off_tick"),
        set_field("reason", value=None),
    ),
    "early delisting": (
        "check_results",
        "order",
        is_acceptance,
        set_field("reason", value="instrument_delisted"),
    ),
    "early close": ("check_results", "session", bool, postpone_step("close")),
    "early open": ("check_sessions", "session", bool, postpone_step("open")),
    "lost auction fill": ("check_sessions", "fill", is_auction_fill, drop_event),
    "repeated auction fill": ("check_sessions", "fill", is_auction_fill, repeat_event),
    "wrong auction price": (
        "check_sessions",
        "fill",
        is_auction_fill,
        set_field("row", "price", value="10.11"),
    ),
    "wrong closing price": ("check_closing_prices", "closing_prices", bool, clear_prices),
    "lost bust": ("check_busts", "bust", bool, drop_event),
    "repeated bust": ("check_busts", "bust", bool, repeat_event),
    "bust before its fill": ("check_busts", "bust", bool, set_field("row", "bust_epoch", value="1")),
    "bust not told": ("check_busts", "fill_page", lambda event: event["busts"], set_field("busts", value=[])),
    "exposure above the bound": (
        "check_credit_limits",
        "credit_limit",
        bool,
        set_field("bound", value="10000"),
    ),
    "early credit rejection": (
        "check_credit_limits",
        "order",
        has_reason("credit_limit"),
        reject_as_first_order,
    ),
    "wrong usage": ("check_credit_usage", "credit_usage", bool, set_field("gross_exposure", value="0.01")),
    "lost change": ("check_changes", "change", bool, drop_event),
    "split before its day": ("check_changes", "change", is_split, set_field("row", "epoch", value="1")),
    "split applied twice": ("check_feed", "change", is_split, repeat_event),
    "bust without nets": ("check_feed", "bust", bool, drop_event),
    "lost epoch": ("check_feed", "epoch", bool, drop_event),
    "repeated epoch": ("check_feed", "epoch", bool, repeat_event),
    "lost rows": ("check_feed", "epoch", lambda event: event["rows"], set_field("rows", value=[])),
    "wrong hash": ("check_feed", "epoch", bool, set_field("hash", value="0")),
    "lost end of day": (
        "check_feed",
        "epoch",
        lambda event: event["end_of_day"],
        set_field("end_of_day", value=False),
    ),
}


def plant_anomaly(events, kind, is_selected, mutate_event):
    indexes = [index for index, event in enumerate(events) if event["kind"] == kind and is_selected(event)]
    index = indexes[len(indexes) // 2]
    return events[:index] + mutate_event(events[index]) + events[index + 1 :]
