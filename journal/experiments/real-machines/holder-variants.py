"""Adds the switches of journal/more-holders.md to a copy of the source at fcb7cbe0."""
def ed(path,*pairs):
    t=open(path).read()
    for a,b in zip(pairs[::2],pairs[1::2]):
        assert t.count(a)>=1,(path,a)
        t=t.replace(a,b.replace('@@',a),1)
    open(path,'w').write(t)
ed('internal/fleet/levels.go','	groupHolders = 8\n','','	holderFanOut = 2\n','','"math"','"math"\n"os"\n"fmt"\n"strings"',
'holderFanOut*len(holders), dividedLevel','holderFanOut*len(holders)/2, dividedLevel',
'for level, relays := uint8(dividedLevel), second; len(relays) > 0; level++ {','for level, relays := uint8(dividedLevel), second; len(relays)+len(left) > 0; level++ {',
'fanOut*len(relays), level+1','fanOut*max(len(relays), len(holders)), level+1',
'	newest := g.version()\n','	setKnobs(due)\n@@',
'// A region is the','''var groupHolders, holderFanOut = 8, 4
var knobs = strings.Fields(os.Getenv("KNOB"))
func setKnobs(due uint64) { if len(knobs) > 0 { fmt.Sscanf(knobs[int(max(due,5)-5)/24%len(knobs)], "%d,%d", &groupHolders, &holderFanOut) } }
@@''')

ed('internal/fleet/feeders.go','len(g.groups[0]) == len(g.feeders) &&','len(g.feeders) <= 8 && @@')
ed('internal/serve/uplink/flow.go','	proxied bool ','first, after bool\n@@','// End says','func (f *Flow) Rank(first bool) { f.mu.Lock(); f.sending.first, f.sending.after = first, !first; f.mu.Unlock() }\n@@')
ed('internal/serve/uplink/link.go','	relayShare ','feedPace pacer\n@@','		add(&l.relayShare)\n','@@if s.after { add(&l.feedPace) }\n','	l.Count(f.sending.class, n)\n','@@if f.sending.first && l.feedPace.step.Load() > 0 { l.feedPace.limiter.ReserveN(time.Now(), n) }\n')
ed('internal/serve/uplink/review.go','	l.relayShare.set(','if r.peak.best > 30e6 { l.feedPace.set(r.peak.best*9/10) }\n@@')
ed('internal/serve/parking.go','	absent := ids[:0]\n','if p.version%2 == 1 && b.reply.conn != nil && p.own.Level > 0 { b.reply.conn.Rank(p.theirs.Level < 254) }\n@@')
open('internal/serve/conns/conn.go','a').write('func (c *Conn) Rank(first bool) { c.flow.Rank(first) }\n')
