// Package compat has only tests. They run real nodes and use them as applications do:
// beside a real Redis, through the usual clients, and while nodes fail.
package compat
