package bulk

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// columnWords goes from the words that most plainly name a value to those that most plainly name a key. The middle is any other word.
var columnWords = [][]string{
	{"value", "val", "v"},
	strings.Fields("amount balance body comment content count data description json level message note payload point price rank reason score state status text"),
	nil,
	strings.Fields("account customer email field item login mail member nick player product session setting token user"),
	strings.Fields("guid id identifier sku uid uuid"),
	{"key", "k"},
}

const otherWord = 2

// labelWord parts both player_id and playerId.
var labelWord = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+`)

// rankOf places a column's label in columnWords, by the last word that it knows. But "key" and "value" count wherever they stand.
func rankOf(label []byte) int {
	rank := otherWord
	isPlain := func(rank int) bool { return rank == 0 || rank == len(columnWords)-1 }
	for _, word := range labelWord.FindAllString(string(label), -1) {
		if next := rankOfWord(strings.ToLower(word)); next != otherWord && (isPlain(next) || !isPlain(rank)) {
			rank = next
		}
	}
	return rank
}

// rankOfWord also knows plurals, and two words that are run together.
func rankOfWord(word string) int {
	find := func(word string) int {
		return slices.IndexFunc(columnWords, func(words []string) bool {
			return slices.Contains(words, word) || slices.Contains(words, strings.TrimSuffix(word, "s"))
		})
	}
	for cut := range len(word) {
		if rank := find(word[cut:]); rank >= 0 && (cut == 0 || cut > 1 && cut < len(word)-1 && find(word[:cut]) >= 0) {
			return rank
		}
	}
	return otherWord
}

// checkColumnOrder refuses a header that puts the key second. It does not obey one, since user,key may well hold each user's secret key.
func checkColumnOrder(header *record) error {
	if isBlank(header.value) || rankOf(header.value) <= rankOf(header.key) { // A title has its own message.
		return nil
	}
	return fmt.Errorf("the header has %.60q before %.60q, so the key seems to be the second column: swap the columns, or name them key and value if the first is the key",
		header.key, header.value)
}
