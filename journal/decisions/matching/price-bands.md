# Price bands

## Problem

A market buy filled 1,000,000 shares at 999,999, and a settled epoch is final. A band must keep every trade
within limits while resting orders stay, and must cost nothing when none is set.

## Decisions

| Question | Option | Verdict |
|---|---|---|
| Where to check | In the matching loop, for each level | A cost for every order. Not built. |
| | **Once for each request, by narrowing its limit price** | A null check without a band. Self-trade prevention, fill-or-kill and the value limit take the same limit. |
| A resting bid above a new band | Skip it | Breaks price priority, and lets the book cross |
| | Trade at the band's limit | Breaks "a trade takes the resting order's price" |
| | **It blocks sells until it is cancelled** | The operator caused it, and can widen the band |
| When a following band moves | After each fill | One sweep could move it without limit, level by level |
| | **After each request** | One request moves it by one band at most |
| The first reference of `--all` | Require a price | One price for 2,400 instruments is useless |
| | **The last trade, which each market stores** | One store for each fill. Snapshots of cluster version 1 lack it, so the entry that starts version 2 clears it on every replica. |
| The ninth cancel cause in three bits | Widen the field | Released clients would fail on the report |
| | **`unfilled` with the aggressor bit, which no cancellation uses** | They see `unfilled` |

**Wrong guess: "a band that follows trades cannot leave an order outside."** With a band of 90 to 110, a buy at 110
can trade at 91 and rest. The band would become 81.9 to 100.1, and that bid would block every sell. Any firm
could stop an instrument so. The band now stays where it is in that case. No other order can be through the moved band,
because the book was not crossed.

## Checking

`NaiveVenue` has both kinds of band, written over lists. The simulator and the recorder set fixed bands through faults.
While a band is being set, the recorder's checker cannot know whether a market order met it, so it applies the band only if
the order's last report shows one; once the band is certain, it always applies it.
