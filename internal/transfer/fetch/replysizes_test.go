package fetch

import "testing"

func TestAReplyIsExpectedToBeNoLongerThanTheShortestOfLate(t *testing.T) {
	var s replySizes
	expectAfter := func(replies, size, want int) {
		t.Helper()
		for range replies {
			s.note(1024, size)
		}
		if got := s.expect(1024); got != want {
			t.Errorf("after %d replies of %d bytes it expects %d, want %d", replies, size, got, want)
		}
	}
	expectAfter(0, 0, 0)
	expectAfter(20, 1100, 1024)
	expectAfter(1, 256, 256)
	expectAfter(1, 1100, 384)
}
