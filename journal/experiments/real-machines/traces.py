import glob,re,collections,os,sys
info={}
for l in open('mirrors.txt'):
    u,m,_,k,r=l.split(); info[u[7:]]=(int(m),k,r)
class X: pass
X_=collections.defaultdict(dict) # version -> mirror -> X
plans=collections.defaultdict(list)
for p in glob.glob('node*/*.trace'):
    name=p.replace('/',':')[:-6]; x=None; plan=None; ended=None
    for l in open(p):
        w=l.split()
        if len(w)<3: continue
        t=int(w[0])
        if w[1]=='P': plan=l.split(' ',2)[2].strip(); plans[name].append((t,plan))
        elif w[1]=='T':
            v=int(w[2])
            if name not in X_[v]:
                x=X_[v][name]=X(); x.T=t; x.O={}; x.R=[]; x.plan=plan; x.level=int(plan[1:].split('.')[0]) if plan else -1; x.S=x.F=None; x.name=name
        elif x is None: continue
        elif w[1]=='O' and len(w)==7: x.O[w[2]]=(t,int(w[3]),w[4],int(w[5]),int(w[6]))
        elif w[1]=='R' and len(w)==10: x.R.append((t,w[2],w[3],*map(int,w[4:])))
        elif w[1]=='F': x.F=t
        elif w[1]=='S': x.S=t
def q(a,p): a=sorted(a); return a[min(len(a)-1,int(p*len(a)))] if a else None
t0={v:min(x.T for x in X_[v].values()) for v in X_}
