#!/usr/bin/env python3
"""Prints a shortened scenario: scenario.py CASE NODES SECONDS"""
import sys

case, nodes, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
f = (nodes - 1) // 3
liars = {
    "fair": [],
    "silent": [("f", "silent")],
    "lurk": [(f"key:{f}", "lurk")],
    "lurk1": [("key:1", "lurk"), ("f", "silent")],
    "late": [(f"key:{f}", "late")],
    "starve": [("key:1", "starve"), ("f", "starve")],
    "starve5": [(f"key:{f}", "starve")],
    "starve1": [("key:1", "starve"), ("f", "silent")],
    "worst": [("key:1", "worst"), ("f", "worst")],
    "ambush": [(f"next:{f}", "worst")],
    "rotalurk": [(f"next:{f}", "lurk")],
    "sniper": [],
}[case]
print(f'name = "{case}"\nnodes = {nodes}\nseconds = {seconds}\n[load]\nsensors = 4000')
if "lurk" in case or case == "late":
    print("hot = { sensors = 20, period_ms = 200 }\nlying_sensors = 40")
print(f"[network]\nloss = {0.15 if case == 'sniper' else 0.2}\nuplink_mbit = 50")
for who, act in liars:
    print(f'[[liars]]\nnodes = "{who}"\nact = ["{act}"]')
if case == "sniper":
    print(f'[[event]]\nat = 2\ndo = "pause"\nnodes = "key:5"\nfor = 2\nevery = 0.25\ntimes = {4 * (seconds - 4)}')
print("[expect]\np99_ms = 3000")
