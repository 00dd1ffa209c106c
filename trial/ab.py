# ab.py BIN NODES VARY RUNS: least squares of each node's protocol-thread CPU on its switches
import sys,os,subprocess,time,statistics as st
b,n,vary,runs=sys.argv[1],sys.argv[2],int(sys.argv[3]),int(sys.argv[4]);rows=[]
bits=[i for i in range(12) if vary>>i&1]
def var(p):
    m=p*2654435761%2**32; return ((m^m>>15)*2246822519%2**32)>>20
for r in range(runs):
    d=subprocess.Popen(['./'+b,'drill','o.toml','--nodes',n,'--seed',str(r+1),'--report','r.json'],env={**os.environ,'TW_VARY':str(vary)},stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL)
    time.sleep(10)
    ps=[int(l.split()[0]) for l in os.popen('ps -eo pid,comm,args') if l.split()[1]==b and 'drill-node' in l]
    c=lambda:[int(open(f'/proc/{p}/schedstat').read().split()[0]) for p in ps]
    a=c();time.sleep(10);z=c();d.wait()
    v=[(y-x)/10e6 for x,y in zip(a,z)];m=st.median(v);print('median',round(m,1),end=' ')
    rows+=[(r,var(p),x) for p,x in zip(ps,v)]
eff={i:0 for i in bits};base=[0]*runs
res=lambda r,k,x:x-base[r]-sum(eff[i] for i in bits if k>>i&1)
tm=lambda l:st.mean(sorted(l)[len(l)//10:len(l)*7//10])
for _ in range(30):
    for q in range(runs): base[q]+=tm([res(*w) for w in rows if w[0]==q])
    for i in bits: eff[i]+=(tm([res(*w) for w in rows if w[1]>>i&1])-tm([res(*w) for w in rows if not w[1]>>i&1]))/2
print([round(x,1) for x in base],{i:round(e,2) for i,e in eff.items()})
