package schedule

import (
	"testing"
	"time"
)

func TestAJobBehindATrickleAsksAgainThoseThatFailedIt(t *testing.T) {
	for name, refuse := range map[string]func(*bench, ...*Request){
		"an outage": func(b *bench, requests ...*Request) { b.end(Failed, requests...) },
		"a refusal": (*bench).lack,
	} {
		t.Run(name, func(t *testing.T) {
			b := onLink(t, megabit)
			slow := b.peer("slow", near)
			origin := b.origin(near)
			job := b.want(1, partSize)
			trickle := b.one()
			b.expect(trickle.Source == slow, "the origin was asked first")
			back := b.now.Add(15 * time.Second)
			refused := 0
			for end := back.Add(10 * time.Second); !job.Done() && b.now.Before(end); {
				b.bring(trickle, 1)
				asked := to(origin, b.pass(50*ms).Start)
				if b.now.Before(back) {
					refused += len(asked)
					refuse(b, asked...)
				} else {
					b.answer(asked...)
				}
			}
			b.expect(job.Done(), "the origin was never asked again")
			b.expect(refused > 0 && refused < 20, "it refused %d requests", refused)
		})
	}
}

func TestAJobWhoseSourcesAreAllFrozenStillFails(t *testing.T) {
	b := onLink(t, megabit)
	b.peer("first", near)
	b.want(1, partSize)
	b.pass(10 * time.Second)
	b.peer("second", near)
	for end := b.now.Add(3 * b.idleTimeout); b.now.Before(end); {
		plan := b.pass(5 * ms)
		if len(plan.Failed) > 0 {
			return
		}
		b.end(Cancelled, plan.Cancel...)
	}
	t.Error("they take turns")
}
