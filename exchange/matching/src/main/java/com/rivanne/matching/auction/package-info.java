/** Trading phases, auctions and volatility interruptions; see docs/firms/auctions.md. */
package com.rivanne.matching.auction;
