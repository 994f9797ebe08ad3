/**
 * Trading phases, auctions and volatility interruptions; see docs/firms/auctions.md.
 *
 * <h2>Steps and random ends</h2>
 *
 * <p>An uncross yields the event loop between steps of about 250 fills. The random part of an
 * auction's duration is a hash under a secret in the shard's log.
 */
package com.rivanne.matching.auction;
