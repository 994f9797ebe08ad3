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


def plant_anomaly(events, kind, is_selected, mutate_event):
    indexes = [
        index for index, event in enumerate(events) if event["kind"] == kind and is_selected(event)
    ]
    index = indexes[len(indexes) // 2]
    return events[:index] + mutate_event(events[index]) + events[index + 1 :]
