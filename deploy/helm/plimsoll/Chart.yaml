apiVersion: v2
name: plimsoll
description: A distributed SQL engine with a hard memory cap per worker
version: 0.6.0
appVersion: 0.6.0
