/** Delivers reports, nets and market data to subscribers. */
package com.rivanne.gateway.feed;
