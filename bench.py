import sys,os,json,subprocess,re
# bench.py "variants of run 0" "variants of run 1" ...; variant = scenario/cores/knobs
n=int(open('/tmp/n').read()) if os.path.exists('/tmp/n') else 0
open('/tmp/n','w').write(str(n+1)); A=sys.argv[1:]
for v in A[n%len(A)].split():
    sc,cores,k=v.split('/'); env=dict(os.environ,**{'K_'+a.split('=')[0]:a.split('=')[1] for a in k.split(',') if '=' in a})
    if os.path.exists('/tmp/r.json'): os.remove('/tmp/r.json')
    b='../start' if k=='start' else '../candidate'
    o=subprocess.run(f'timeout -s KILL {os.environ.get("T",60)} taskset -c 0-{int(cores)-1} {b}/target/release/tidewatch drill ../candidate/scenarios/{sc}.toml --nodes {os.environ.get("N",170)} --seed {1+n//len(A)} --report /tmp/r.json',shell=True,env=env,stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True).stdout
    try:
        j=json.load(open('/tmp/r.json'));d=j['node']
        print(v,'sv',j['saved_ms']['p50'],j['saved_ms']['p99'],'sn',j['seen_ms']['p99'],'kB',d['sent_kb_per_s'],'pk',d['sent_packets_per_s'],'cpu',d['cpu_ms_per_s'],'busy',round(j['host_cpu_busy'],2),'cu',j['catch_up_s_max'],[k for k,x in j['promises'].items() if not x],*[s['saved']//100 for s in j['series'][:50]])
    except Exception: print(v,'CUT',' | '.join(l for l in o.split('\n') if ' saved' in l)[:0],re.findall(r'(\d*[05]) s: (\d+) of',o),o[-200:])
