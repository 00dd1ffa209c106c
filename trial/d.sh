#!/bin/bash
# d.sh NODES SECONDS [SETTINGS]: one drill, with the cores by thread every 4 s
n=$1; sed "s/^seconds = .*/seconds = $2/" ../scenarios/one-machine.toml > s.toml; shift 2
perf record -q -e cpu-clock -F 99 -a -o p.data -- env "$@" ./tw drill s.toml --nodes $n --data /dev/shm --report r.json >/dev/null 2>&1
perf script -i p.data -F comm,time,ip,sym 2>/dev/null | python3 -c "
import sys,json,re,collections as C
r=json.load(open('r.json'));n=r['node'];print('$n $*',r['saved_ms'],n['cpu_ms_per_s'],n['rss_mb_max'],n['sent_packets_per_s'])
print(*['%d/%d/%d'%(s['saved_p99_ms']//100,s['cpu_ms_per_s'],s['sent_kb_per_s']) for s in r['series'] if s['signed']][::2])
R=[m.groups() for l in sys.stdin if (m:=re.match(r'\s*(.*?)\s+([\d.]+):\s+(\w+) (.*)',l))];t0=float(R[0][1]);T=C.defaultdict(C.Counter);S=C.Counter()
K=[('bls','_38[234]|_768|blst|POINT|_fp|pairing|vec_sel'),('ed','25519|sha512'),('b3','blake3'),('sha','sha2'),('mem','alloc|free|mem|chunk'),('drill','drill'),('proto','protocol')]
for c,t,ip,s in R:
    k=int(float(t)-t0)//4;T[k][re.sub(r'[-/\d].*','',c)[:6]]+=1
    if c=='tw' and 3<=k<=6:S['kern' if len(ip)==16 else next((a for a,b in K if re.search(b,s)),'rest')]+=1
for k in range(9):print(*['%s %.1f'%(c,v/396) for c,v in T[k].most_common(5)],sep=',')
print(*['%s %.1f'%(c,v/.099/16/$n) for c,v in S.most_common()])"
