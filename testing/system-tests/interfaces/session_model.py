"""A naive order book for one instrument and one day of limit orders, written from docs/firms/auctions.md."""

from decimal import Decimal
from typing import NamedTuple


class Trade(NamedTuple):
    buy_id: str
    sell_id: str
    price: Decimal
    quantity: int
    # Empty in an auction.
    aggressor_side: str


class Book:
    def __init__(self, orders=()):
        """orders rest without matching, in time priority."""
        self.orders = [dict(order) for order in orders]

    def find_best(self, side):
        orders = [order for order in self.orders if order["side"] == side and order["quantity"]]
        return (max if side == "buy" else min)(orders, key=lambda order: order["price"], default=None)

    def match_orders(self, aggressor_side="", auction_price=None):
        trades = []
        while (buy := self.find_best("buy")) and (sell := self.find_best("sell")):
            price = auction_price or (sell if aggressor_side == "buy" else buy)["price"]
            if not sell["price"] <= price <= buy["price"]:
                break
            quantity = min(buy["quantity"], sell["quantity"])
            buy["quantity"] -= quantity
            sell["quantity"] -= quantity
            ids = buy["client_order_id"], sell["client_order_id"]
            trades.append(Trade(*ids, price, quantity, aggressor_side))
        self.orders = [order for order in self.orders if order["quantity"]]
        return trades

    def enter_order(self, order):
        self.orders.append(dict(order))
        return self.match_orders(order["side"])

    def find_auction_prices(self):
        """Returns the interval in which the reference price decides, or None if nothing trades."""
        ranks = {}
        for price in {order["price"] for order in self.orders}:
            demand, supply = (
                sum(
                    order["quantity"]
                    for order in self.orders
                    if order["side"] == side and sign * (order["price"] - price) >= 0
                )
                for side, sign in (("buy", 1), ("sell", -1))
            )
            ranks[price] = min(demand, supply), -abs(demand - supply), demand - supply
        best = max(ranks.values(), default=(0, 0))[:2]
        if best[0] == 0:
            return None
        surpluses = {price: rank[2] for price, rank in ranks.items() if rank[:2] == best}
        if best[1] == 0:
            return min(surpluses), max(surpluses)
        low = max((price for price in surpluses if surpluses[price] > 0), default=None)
        high = min((price for price in surpluses if surpluses[price] < 0), default=None)
        return low or high, high or low

    def uncross(self, recorded_trades):
        """Uses the first recorded trade's price as the reference price."""
        if not (prices := self.find_auction_prices()):
            return []
        reference_price = recorded_trades[0].price if recorded_trades else prices[0]
        return self.match_orders(auction_price=min(max(reference_price, prices[0]), prices[1]))


def find_auctions(orders, trades, is_scheduled):
    """Returns the trade counts of the opening and the closing auction, or None if no phases explain trades.

    The record does not say which orders arrived in which phase, so this tries every boundary.
    """
    for opening_order_count in range(len(orders) + 1 if is_scheduled else 1):
        book = Book(orders[:opening_order_count])
        expected = book.uncross(trades)
        opening_count = len(expected)
        for index in range(opening_order_count, len(orders) + 1):
            if expected != trades[: len(expected)]:
                break
            later_trades = trades[len(expected) :]
            may_close = is_scheduled or index == len(orders)
            if may_close and not any(trade.aggressor_side for trade in later_trades):
                if Book(book.orders + orders[index:]).uncross(later_trades) == later_trades:
                    return opening_count, len(later_trades)
            if index < len(orders):
                expected += book.enter_order(orders[index])
    return None
