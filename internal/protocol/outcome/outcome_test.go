package outcome

import (
	"errors"
	"testing"

	"github.com/perchdb/perch/internal/machine"
)

func TestTheTextsOfTheWire(t *testing.T) {
	for reply, want := range map[string]Outcome{
		"":                                          Answered,
		"+TRYAGAIN":                                 Answered,
		"$8\r\n-UNKNOWN":                            Answered,
		"-ERR TRYAGAIN":                             Rejected,
		"-NOPERM this script may not":               Rejected,
		"-TRYAGAIN later":                           Refused,
		"-TRYAGAIN\tlater":                          Refused,
		"-LOADING catching up":                      Refused,
		"-NOLEASE cut off":                          NoLease,
		"-NOPERM User game has no":                  Forbidden,
		"-NOAUTH Authentication required.":          Forbidden,
		"-UNKNOWN the write may":                    Unknown,
		"-UNKNOWN too old: this copy":               TooOld,
		"-UNKNOWN too old for its session":          BelowFloor,
		"-REPLYLOST it has run":                     ReplyLost,
		"-ERR forfeited":                            Forfeited,
		"-" + Refusal("no room").Error():            Refused,
		"-OOM " + machine.ErrDisksFull.Error():      Rejected,
		"-TRYAGAIN " + machine.ErrDisksFull.Error(): DisksFull,
	} {
		if got := Of([]byte(reply)); got != want {
			t.Errorf("%q has outcome %d, not %d", reply, got, want)
		}
	}
}

func TestARefusalIsKnownByItsType(t *testing.T) {
	if !IsRefusal(Refusal("no room")) || IsRefusal(errors.New("TRYAGAIN no room")) || IsRefusal(nil) {
		t.Error("it goes by something else")
	}
}
