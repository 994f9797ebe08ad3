/** The messages with which the ledger's leader counts the firms' exposures on all shards. */
package com.rivanne.cluster.credit;
