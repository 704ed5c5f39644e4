//go:build votershares

package roster

func init() { votersMayShare = true }
