package schedule

import "testing"

func TestARequestRunsOnToTheEndOfAFileOnlyOnAFastLink(t *testing.T) {
	const chunks = 40 // of a file
	for rate, whole := range map[float64]bool{gigabit: true, 100 * megabit: false} {
		b := onLink(t, rate)
		b.peer("near", near).grownRequest = maxRequest
		b.Source("near").lastAnswered = b.now
		items := b.items(3*chunks, 64<<10)
		for i := range items {
			items[i].Continues = i%chunks > 0
		}
		b.Add(Batch{Items: items}, b.now)
		asked := len(b.next()[0].Wants)
		b.expect(asked <= chunks && (asked == chunks) == whole, "%d chunks at a rate of %v", asked, rate)
	}
}
