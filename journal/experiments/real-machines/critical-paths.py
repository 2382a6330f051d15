from traces import *
vs=range(7,23)
print('region level n | heard p50 p99 | median obj | 90% obj | done p50 p90 p99 | commit p99 | passed-over share')
for r in ['eu','us','asia']:
  for lv in sorted({x.level for v in vs for x in X_[v].values()}):
    xs=[(v,x) for v in vs for n,x in X_[v].items() if info[n][2]==r and x.level==lv and x.S and x.O]
    if not xs: continue
    f=lambda g,*ps:[q([g(x)-t0[v] for v,x in xs],p) for p in ps]
    print(r,lv,round(len(xs)/16,1),'100M:%.1f'%(sum(info[x.name][0]==100 for v,x in xs)/16),f(lambda x:x.T,.5,.99),f(lambda x:q([o[0] for o in x.O.values()],.5),.5),f(lambda x:q([o[0] for o in x.O.values()],.9),.5),f(lambda x:x.S,.5,.9,.99),q([x.S-x.F for v,x in xs],.99),'%.2f'%(sum(any(z[6+1]==1 for z in x.R) for v,x in xs)/len(xs)))
print('plan changes per mirror',q([len(p) for p in plans.values()],.5))
for v in vs:
  for r in ['us','asia']:
    xs=sorted([x for n,x in X_[v].items() if info[n][2]==r and x.S],key=lambda x:x.S)
    x=xs[-4]; oid=max(x.O,key=lambda o:x.O[o][0]); path=[]
    while x and oid in x.O and len(path)<8:
        o=x.O[oid]; path.append('%s[L%d %d %s]@%d(asked %s%s)'%(x.name[4:],x.level,info[x.name][0],info[x.name][2][0],o[0]-t0[v],o[0]-o[4]-t0[v] if o[4]>=0 else 'push','p' if o[3] else '')); x=X_[v].get(o[2])
    print(v,r,'%dk'%o[1],' <- '.join(path),o[2])
