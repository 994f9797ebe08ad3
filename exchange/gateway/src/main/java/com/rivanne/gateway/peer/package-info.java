/** The connectivity and rate usage that gateways exchange. */
package com.rivanne.gateway.peer;
