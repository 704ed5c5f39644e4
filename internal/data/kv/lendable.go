package kv

// IsLendable reports whether a command's reply depends only on its arguments and its keys' records, so that
// a cache may repeat it until one of the keys is written (R25). A new command is not, until it is listed here.
func (c *Command) IsLendable() bool {
	switch c.Name {
	case "GET", "MGET", "EXISTS", "STRLEN", "GETRANGE", "TYPE", "EXPIRETIME", "PEXPIRETIME",
		"HGET", "HMGET", "HGETALL", "HEXISTS", "HLEN", "HSTRLEN", "HKEYS", "HVALS",
		"SISMEMBER", "SMISMEMBER", "SMEMBERS", "SCARD", "SINTER", "SUNION", "SDIFF",
		"ZSCORE", "ZMSCORE", "ZCARD", "ZRANK", "ZREVRANK", "ZCOUNT", "ZLEXCOUNT", "ZRANGE", "ZREVRANGE", "ZRANGEBYSCORE", "ZREVRANGEBYSCORE",
		"ZRANGEBYLEX", "ZREVRANGEBYLEX", "LLEN", "LINDEX", "LRANGE", "LPOS":
		return true
	}
	return false
}
