/** Shards that repeat one delta, which load a real ledger in its warm-up and its benchmark. */
package com.rivanne.server.mock;
