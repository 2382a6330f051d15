"""traces.py FOLDER [CODE]: tabulate the traces of a cold start. FOLDER has mirrors.txt, and a folder for each host."""
import sys,os,re,collections as C,statistics as S
R=sys.argv[1]
M={}
for l in open(R+'/mirrors.txt'):
    u,mb,_,k,reg=l.split(); h,p=u[7:].split(':')
    m=dict(name=u[7:],host=h,mbit=int(mb),relay=k=='relay',reg=reg,S=[],C=[],J=[],place=[],done=None)
    try: f=open(f'{R}/trace/{h}:{p}.trace' if os.path.exists(R+'/trace') else f'{R}/{h}/{p}.trace')
    except: continue
    for x in f:
        w=x.split()
        if len(w)==2 and w[1]=='started': m.update(S=[],C=[],J=[],place=[],done=None)
        if len(w)<3 or not w[0].isdigit() or not x.endswith('\n'): continue
        t=int(w[0])/1000
        if w[1]=='cS': d=dict(a.split('=',1) for a in w[3:] if '=' in a); d['f']=w[2]; m['S'].append((t,d))
        elif w[1]=='cC': m['C'].append((t,{k:[int(z) for z in v.split(',')] for k,v in (a.split('=') for a in w[2:])}))
        elif w[1]=='cJ': m['J'].append((t,w[2:]))
        elif w[1]=='place': m['place'].append((t,int(w[2])))
        elif w[1]=='fetched' and not m['done']: m['done']=t
    if m['S']: M[m['name']]=m
T0=min(m['S'][0][0] for m in M.values()); T1=max(m['S'][-1][0] for m in M.values())
def level(m,t):
    l=0
    for a,b in m['place']:
        if a<=t: l=b
    return l
def got(m,t,k): return sum(int(w[2]) for a,w in m['J'] if a<=t and w[0]==k and len(w)>9)
def sums(m,a,b):
    s={}
    for t,d in m['C']:
        if a<t<=b:
            for k,v in d.items():
                if k=='proc': continue
                k2=k.split('-')[0] if k[0]=='r' else k
                s[k2]=[x+y for x,y in zip(s.get(k2,[0]*len(v)),v)]
    p=[d['proc'] for t,d in m['C'] if a-2<t<=b]
    s['proc']=[x-y for x,y in zip(p[-1],p[0])] if p else [0]*6
    s['live']=p[-1][3] if p else 0
    return s
H={}
def host(h,a,b):
    if os.path.exists(R+'/trace'): return None
    if h not in H:
        H[h]=[];t=0
        for l in open(f'{R}/{h}/host.samples'):
            w=l.split()
            if len(w)!=12: continue
            t=int(w[0][1:]) if w[0][0]=='@' else t+int(w[0])
            H[h].append((t/1000,[int(x) for x in w[1:]]))
    v=[sum(c) for c in zip(*[x for t,x in H[h] if a<t<=b])]
    if not v: return None
    n=sum(v[:6]) or 1
    return dict(user=100*v[0]//n,sys=100*(v[1]+v[2])//n,steal=100*v[3]//n,io=100*v[4]//n,idle=100*v[5]//n,rx=v[8]/1000/(b-a),tx=v[9]/1000/(b-a),re=v[10]/(b-a))
def overview(step=20):
  for reg in ('eu','us','asia'):
    ms=[m for m in M.values() if m['reg']==reg and m['mbit']>=100]
    print(reg, 'done', [round(x-T0) for x in (lambda d:d[::max(1,len(d)//6)]+d[-1:])(sorted(m['done'] for m in ms if m['done']))])
    for t in range(step,int(T1-T0)+1,step):
        a,b=T0+t-step,T0+t
        if not ms: continue
        g=sorted(got(m,b,'-')//1000 for m in ms); n=sorted(got(m,b,'n-')//1000 for m in ms)
        lv=C.Counter(level(m,b) for m in ms if m['relay']); weak=sum(level(m,b)==1 and m['mbit']==100 for m in ms)
        fl=C.Counter(c for m in ms for x,d in m['S'] if a<x<=b for c in d['f'])
        ss=[sums(m,a,b) for m in ms]
        rate=S.median(sum(v[4] for k,v in s.items() if k[0]=='r' ) for s in ss)/step/1e6
        org=sum(v[4] for s in ss for k,v in s.items() if k[0]=='r' and 'O' in k)/step/1e6
        wn=S.median(s.get('wait.node',[0,0])[1] for s in ss)/step/1e4
        print(f"{t:4} {rate:4.1f}MB/s org {org:4.1f} objs {g[0]}/{g[len(g)//2]}/{g[-1]} nodes {n[0]}/{n[len(n)//2]}/{n[-1]} waitnode {wn:.0f}% lv {dict(sorted(lv.items()))} weak {weak}",' '.join(f"{c}{100*v//max(fl['-'],1)}" for c,v in sorted(fl.items()) if c!='-'))
def detail(reg,a,b,maxlevel=4):
    a+=T0;b+=T0
    for m in sorted(M.values(),key=lambda m:level(m,b)):
        if m['reg']!=reg or level(m,b)>maxlevel or m['mbit']<100: continue
        s=sums(m,a,b); h=host(m['host'],a,b) or {}; d=b-a
        srv=s.get('srv',[0]*9)
        rq=' '.join(f"{k}:{v[0]/d:.0f}/s*{v[2]//v[0]},{v[5]//v[0]}ms,rep{v[7]//v[0]},held{v[8]//v[0]},lack{v[3]/d:.0f},429:{v[10]}" for k,v in s.items() if k[0]=='r' and v[0]>d)
        print(f"{m['name']} {m['mbit']} L{level(m,b)} at {got(m,b,'-')//1000} idle{h.get('idle')} st{h.get('steal')} io{h.get('io')} tx{h.get('tx',0):.0f} re{h.get('re',0):.0f} cpu{(s['proc'][0]+s['proc'][1])/d/10:.0f} gc{s['proc'][2]/d/10:.0f} live{s['live']} step{s.get('step',[0,0])[1]/d/1e4:.0f} seal{s.get('seal',[0,0])[1]/d/1e4:.0f} adm{s.get('wait.admit',[0,0])[1]/d/1e4:.0f} srv{srv[0]/d:.0f}/s,{srv[2]/d/1e6:.0f}MB,fl{srv[5]/d:.0f} {rq}")
if len(sys.argv)>2: exec(sys.argv[2])
else: overview()
