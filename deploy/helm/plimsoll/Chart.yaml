apiVersion: v2
name: plimsoll
description: A distributed SQL engine with a hard memory cap per worker
version: 0.7.0
appVersion: 0.7.0
