"""Statements that PostgreSQL accepts and Plimsoll refuses. Each test is expected to fail."""

import psycopg
import pytest
