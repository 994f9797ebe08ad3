/** Trading phases, auctions and volatility interruptions; see docs/auctions.md. */
package com.rivanne.matching.auction;
