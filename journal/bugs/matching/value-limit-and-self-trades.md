# Value limits ignored self-trade prevention

**Found by.** Independent tests of matching, the back office and archives (models).

**Symptom.** A market buy with `cancel_resting` traded 500,000 under a limit of 1,000. A market sell was rejected for
the price of its firm's own bid.

**Cause.** `RiskChecker` counted the firm's own resting orders, which `SelfTradeGuard` removed afterwards. The naive
model of the property test had the same mistake, and the simulator set only a limit that forbids every order. Reading
the other controls showed one more bypass: a limit sell counted at its limit, although it trades at the higher bids.

**Fix.** From cluster version 4, an order counts at its limit or at the highest price at which it would trade, whichever
is higher. That follows its mode, and a killed fill-or-kill order, a post-only order or a replace with nothing open has
no fill. Price bands needed no change, because they bound the price of the matching loop itself.

**Tests.** `ControlsTest.shouldValueOrderAtThePricesAtWhichItWouldTrade` and the corrected `NaiveVenue` failed before
the fix. The simulator now draws realistic limits and checks fill prices against them, and the checker of recorded runs
values limit sells.

**Cost.** An order with a mode and a value limit scans the book twice. Not measured.
