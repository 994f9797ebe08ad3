/** A gateway's connections to the ledger. */
package com.rivanne.gateway.ledger;
