/** A shard's part of the firms' credit limits: their exposures, and how far each may rise. */
package com.rivanne.matching.credit;
